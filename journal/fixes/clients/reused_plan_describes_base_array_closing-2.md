# closing-2: a reused plan described an array of a domain by its base type

Found by independent test, closing-2. A regression of the fix of conduit-12.

**Symptom.** For one query, psycopg returned `'{1,2}'` in some executions and `[1, 2]` in others.

**Cause.** `PreparedPlans` and `ErrorConfirmation` copied a bound query without the OIDs of its elements.

`RemotePlan`, which also holds a reused plan, dropped them too.

**Fix.** All keep them, and only the reply to another node omits them. That costs nothing.

**Test.** `DomainParameterTest.describesAnArrayOfADomainAlikeInEachExecution`.
