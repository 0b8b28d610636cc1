# final-3: `restore --table` missed a type in some spellings of a quoted body

Found by independent test, final-3.

**Symptom.** It left out a check, and exited with 3.

**Cause.** A pattern found the types, and lacked forms such as `status E'a'` and `'status'::regtype`.

**Fix.** `BodyTypeNames` takes them from the parsed body.

**Test.** `RestorableBackupTest.restoresATypeThatAQuotedBodyNames`.

**Cost.** Each selected function is parsed once. Not measured.
