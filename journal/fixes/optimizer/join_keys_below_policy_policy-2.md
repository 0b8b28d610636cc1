# policy-2: a join by key reads all rows of a tenant

Found by independent test, policy-2.

**Symptom.** With a condition that can fail, the tester's query read 20,000 rows in place of one, and took 212 ms of CPU time in place of 4 ms. A regression of the fix of optimizer-13.

**Cause.** The barrier of the policy stays, and the keys of a join did not pass a barrier.

**Fix.** Runtime filters, and so the keys of a fetch plan, pass a barrier. They compare stored columns with listed values and cannot fail. The reader's expressions stay above it.

**Test.** `FetchPlanTest.passesTheKeysOfAJoinBelowARowPolicy`; `RandomHiddenRowTest`.

**Cost.** None is known.
