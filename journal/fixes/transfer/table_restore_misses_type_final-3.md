# final-3: `restore --table` misses a type in some spellings of a quoted body

Open. Found by independent test, final-3.

**Symptom.** It leaves out a check, and exits with 3. Release 0.3.0 fails too.

**Cause** (read). `DefinitionSelector.containsWord` finds types by a pattern, which lacks forms such as `status E'a'` and `'status'::regtype`.

No fix was tried. `KnownTransferIssueTest.restoresATypeThatABodyNamesBeforeAnEscapeString` shows it.
