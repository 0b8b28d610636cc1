# K35, K38, K39: late timeouts of long unions, and two missing tests

K35 listed six statements whose `statement_timeout` had come late, without a cause. Five were run again with timeouts of 1 to 15 s on three nodes of 1 GB, and
thread dumps were taken after the timeout. `long_filters` is stress-10. `pasted_statements` and `many_numeric_expressions` were at most 0.2 s late, with 40 and 20
sessions; `wide_exports` was not run.

| Statement | Late by | Cause | Fix |
|---|---|---|---|
| `UNION ALL` of 5,000 queries | Up to 7.2 s | A cancellation searched the CPU queue once for each of its thousands of waiting tasks, under the scheduler's lock. | One pass over the queue. A task that starts after the cancellation is queued first at once. Now at most 0.3 s late. |
| `UNION ALL` of 60 scans of 1,500 columns | 14 s, and then nodes ran out of heap | All fragments run at once, and no budget counted a task's batch and its copies in the sender. | `TaskFootprints` reserves an estimate, past 32 MiB per attempt and node. The statement now gets 53200. |

The creation of operators also checks for cancellation.

**Tests.** `QueryResourcesTest.cancelsManyWaitingTasksInLinearTime` and `AttemptRegistryTest.buffersOfManyPausedTasksCountAgainstQueryMemory`.

K38 and K39 had been fixed without tests. `PlanningLimitsTest.checksCancellationForEachBranchThatGetsDomain` and `ParkingFailureTest` fail with those fixes
reverted. The latter needs no fake: a virtual thread fails to park once it has used over half of its stack.

**Cost.** A plan with hundreds of running fragments on a small node can fail with 53200 where the heap happened to suffice.
