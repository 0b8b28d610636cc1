# probe-4: a second restore changed the search path of a function

Found by independent test, probe-4. A regression of the fix of custody-4.

**Symptom.** A function that 0.3.0 had restored read another table after an upgrade, a backup and a restore.

**Cause.** Release 0.3.0 stores `pg_caller` as a schema of a fixed path. Printed first, that name means a path that follows the caller's.

**Fix.** A fixed path is printed without it. No schema can have that name.

**Test.** `RestorableBackupTest.sharesAFunctionWhosePathTheClusterPrintsAsFixed`; seen to fail without the fix. It puts the name second, since only 0.3.0 can store it first.

**Cost.** None.
