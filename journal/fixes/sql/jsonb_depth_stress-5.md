# stress-5: jsonb functions stored documents that no input accepted

Found by independent test, stress-5.

**Symptom.** After 1,005 calls of `jsonb_set` that each added a level, `restore` could not load the table.

**Cause.** Only the parser limited the depth, to 1,000.

**Fix.** `jsonb_set`, `jsonb_insert` and `||` share the limit of the parser, and raise 54001. The limit is now 10,000, so that the backups of such tables restore. A stored document beyond it stays readable, but its text is no valid input. Only a superuser's `restore` loads it, under `convoy.allow_large_rows`.

**Test.** `ExtremeInputTest.limitsDepthOfNewDocumentsLikeThatOfInput` and `IncompleteRestoreTest.restoresADocumentAboveTheDepthLimit`.

**Cost.** An inserted value of over 20 kB is traversed once more. Not measured.
