# backups-4: the name of a primary key failed a restore

Partly open. Found by independent test, backups-4.

**Symptom.** A restore failed with 42P07 if a later relation had the name of a key, and another key its default name.

**Cause.** `CREATE TABLE` refuses a used name for its key, but not the name of a key for its table. So the backup gives the first key its default name.

**Fix.** A key whose name is in use gets a default name, and the exit status is 3. All rows are restored.

**Open.** The backup still renames the first key without a message. It could keep the name if a restore were allowed to use a name twice; that was not tried.

**Test.** `RestorableBackupTest.restoresAKeyWhoseNameAndDefaultNameAreInUse`. `KnownTransferIssueTest.keepsTheNameOfAKeyThatALaterTableHasTaken` shows the open part.

**Cost.** One query for each named key.
