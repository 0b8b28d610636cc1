# transit-6: `restore --table` selected other tenants' sequences

Found by independent test, transit-6. A regression of the fix of steward-3.

**Symptom.** For `DEFAULT acme.get_next('numbers')`, the restore created another tenant's dropped schema, or failed on its restarted sequence.

**Cause.** `DefinitionSelector.passesSequenceName` matched the first argument of any function against the sequences of all schemas.

**Fix.** The function must pass a name to a sequence function, and its fixed search path must have the schema. Of several candidates, only the one in the table's schema is selected.

**Open**, under steward-3. A name without a schema is not found through two functions, or among several candidates in other schemas.

**Test.** `SingleTableRestoreTest.selectsNoUnrelatedSequenceWithTheNameOfAnArgument`, seen to fail first. `createsASequenceWhoseNamePassesThroughTwoFunctions` expects the open failure.

**Cost.** Not measured.
