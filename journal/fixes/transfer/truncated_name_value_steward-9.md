# steward-9: `import` truncated a value of type `name` or `"char"`

Found by independent test, steward-9.

**Symptom.** 70 characters became 63, and `abc` became `a`, with status 0.

**Cause.** The input functions of these types truncate, and `ValueOptions` checked no string type.

**Fix.** It refuses a longer value or array element, for each kind of file.

**Test.** `ImportedColumnTest.refusesAValueThatWouldChange`, seen to fail first. It uses CSV only.

**Cost.** Not measured.
