# access-13: a policy's subquery needed `USAGE` on the schema of its table

Found by independent test, access-13.

**Symptom.** Every read raised `42501` if the memberships were in a closed schema.

**Cause.** A name in a policy was checked as one of the statement.

**Fix.** The binder reports it by `handlePolicyRead`, which checks the table alone.

**Test.** `SessionPrivilegeTest.needsNoUsageForTheSubqueryOfAPolicy`.

**Cost.** Such a query is bound at each execution, because a reused plan does not record where its names are from. Not measured.
