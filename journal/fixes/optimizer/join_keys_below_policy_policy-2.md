# policy-2: a join by key reads all rows of a tenant

Open. Found by independent test, policy-2.

**Symptom.** With a condition that can fail, the tester's query read 20,000 rows in place of one, and took 212 ms of CPU time in place of 4 ms. A regression of the fix of optimizer-13.

**Cause** (read). The barrier of the policy stays, and the keys of a join do not pass a barrier.

No fix was tried. The barrier stays, because it closed a security hole. `known-issues/policy-2_join_keys_below_policy.slt` shows it.
