# scale-4: a remote plan raised the error of an unread row

Found by independent test, scale-4.

**Symptom.** A streamed query with `random()` failed with 22012 only if another node planned it.

**Cause.** A volatile query needs its error columns from the start. Only the local planner added them.

**Fix.** `PlanningService` and `PreparedPlans` call `ErrorConfirmation.prepareQuery` too, and so does their replanning.

**Test.** `RemotePlanTest.ignoresAnUnreadErrorOfAStreamedVolatileQuery`.

**Cost.** None.
