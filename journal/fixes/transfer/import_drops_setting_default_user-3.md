# user-3: `import` dropped a default that reads a custom setting

Found by independent test, user-3.

**Symptom.** Later rows got the domain's default.

**Cause.** It evaluated the default to test it, and assumed that `NOT NULL` rejects a row without one.

**Fix.** A default that fails there is kept if it binds. An omitted default of a user's type gives the exit status 3.

**Test.** `ImportedMeaningTest.keepsADefaultThatReadsASetting`.

**Cost.** None.
