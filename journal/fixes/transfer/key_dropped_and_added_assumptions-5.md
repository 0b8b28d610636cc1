# assumptions-5: a deleted duplicate replaced a live row

Found by independent test, assumptions-5.

**Symptom.** One transaction dropped the key, inserted two rows with one id, deleted the second, and added the key. The second row stayed.

**Cause.** Only the key's columns were compared, and the pending changes kept one row for each key.

**Fix.** A new key constraint copies the table. The check of assumptions-1 also holds where no version is stored.

**Test.** `SourceChangeTest.followsChange`, "the key is dropped and added again".

**Cost.** One more cause of copies.
