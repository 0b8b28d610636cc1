# policy-1: an `UPDATE` under a policy with `pg_has_role` never ended

Found by independent test, policy-1.

**Symptom.** It ignored `statement_timeout` and cancellation. A regression of the fix of optimizer-5.

**Cause.** The check of the barriers visited each path of a plan whose nodes are shared.

**Fix.** It visits a node once for each number of barriers above it. `PlainBarriers` had the same traversal.

**Test.** `SharedSubplanPolicyTest`.

**Cost.** None.
