# probe-1: `restore --table` copied a moved sequence that a function still called

Found by independent test, probe-1. A regression of the fix of [custody-3](sequence_of_another_tenant_custody-3.md).

**Symptom.** The restore exited with 0, and two tables then returned the same ids.

**Cause.** A sequence that a function of its own schema calls counted as another tenant's, even if the first function named that schema.

**Fix.** That exception no longer applies to a function whose text or search path has the schema's name. The restore then refuses, and prints the remedy.

**Test.** `RestorableBackupTest.refusesToCopyAMovedSequenceThatAFunctionOfItsNewSchemaCallsToo`; seen to fail without the fix.

**Cost.** A function that uses the schema's name as another word can cause that refusal too.
