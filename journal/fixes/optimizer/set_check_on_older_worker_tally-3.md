# tally-3: a worker of 0.3.0 did not know the check of a set

Found by independent test, tally-3. A regression of the fix of rollout-3.

**Symptom.** During a rolling upgrade, a query with `jsonb_array_elements` failed with 42883 after any row had raised 22023, even an unread one.

**Cause.** `ErrorSets` added the call `check_set_...` at any cluster version.

**Fix.** It does so from version 5 on. The plan cache needs no new key, since its key is the rewritten plan.

**Test.** `FailingExpressionPlanTest.checksTheArgumentsOfASetOnlyIfEachWorkerCan`, which uses the new parameter and so was not run without the fix.

**Cost.** The fix of rollout-3 applies only after `finalize-upgrade`.
