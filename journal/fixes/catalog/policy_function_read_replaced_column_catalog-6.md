# catalog-6: the function of a new policy read the snapshot's column of the same name

Found by independent test, catalog-6.

**Symptom.** One transaction replaced a column of a table by another of the same name, and changed a policy to call a function whose quoted body reads it. An open `REPEATABLE READ` reader saw a row that neither policy allows.

**Cause.** The latest policy is bound in the snapshot, where a table with other columns counts as unchanged. The names in a quoted body are not stored dependencies.

**Fix.** `CatalogLookups.requireSameColumnsForNewPolicies` raises 40001 if the policies call a function, a policy has changed since the snapshot, and a table that they read has other columns. An unchanged policy keeps the meaning that it had in the snapshot.

**Test.** `AssumedRoleTest.refusesANewPolicyWhoseFunctionReadsAReplacedColumn`.

**Cost.** Such a reader also gets 40001 if the function does not read the changed column. Speed not measured.
