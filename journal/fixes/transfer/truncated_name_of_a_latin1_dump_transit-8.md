# transit-8: `import` truncated a `name` of a LATIN1 database

Found by independent test, transit-8.

**Symptom.** A value of 40 times `ä` had 31 characters after an import with status 0.

**Cause.** `DumpValueChecker` served only existing tables. A `name` holds 63 bytes, and the value has more in UTF-8 than in LATIN1.

**Fix.** `DumpedRows` checks the columns of type `name` and `name[]` of a created table too, and refuses such a value. A domain over `name` is not checked.

**Test.** `DumpedCollationTest.truncatesNoNameThatIsLongerInUtf8`, seen to fail first.

**Cost.** The rows of a table with such a column are read once more. Not measured.
