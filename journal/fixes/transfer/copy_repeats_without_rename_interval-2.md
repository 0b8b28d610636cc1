# interval-2: A copy never ended beside TRUNCATE or GRANT on the source

Found by independent test, interval-2. A regression of the fix of wire-13.

**Symptom.** The copy of a table with a `regclass` column started again after each `TRUNCATE` that gave a referenced index or sequence a new file, and after each `GRANT` on a referenced schema.

**Cause.** `CopiedNames` took each new version of a catalog row for a rename. For these objects the catalog cannot tell such a change from a rename that was reverted.

**Fix.** Only another name, or a new version of a table's row type, repeats the copy at once. After any other new version, `TableCopier` reads the ranges with such columns again,
each between two checks of the names, and compares their hashes with those of the loaded text. Comparing the names alone would have brought wire-13 back for schemas, sequences and roles.

A rename that is reverted within both reads is the subject of wire-13.

**Test.** `SourceTransactionTest.continuesCopyIfReferencedObjectsKeepNames`, which failed first. `repeatsCopyIfReferencedObjectIsRenamed` covers the reverted renames. The three cases of the reproduction pass.

**Cost.** A hash of the text of such tables and, after such a change, a second read over one connection. The reproduction's 2.5 million rows took 5.9 to 7.4 s.
