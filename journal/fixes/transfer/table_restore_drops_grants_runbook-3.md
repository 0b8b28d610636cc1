# runbook-3: `restore --table` dropped the grants on an identity's sequence and on a new schema

Found by independent test, runbook-3.

**Symptom.** The application got 42501 after exit status 0.

**Cause.** Neither has a definition under the label of the table or of a selected object.

**Fix.** The selection includes the sequence. A schema that the restore creates gets its owner, privileges and comment.

**Test.** `RestorableBackupTest.restoresThePrivilegesOnTheSchemaAndTheIdentityOfATable`.

**Cost.** Such a grant to a missing role now makes the exit status 3.
