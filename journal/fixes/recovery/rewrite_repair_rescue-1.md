# rescue-1 to rescue-8: faults in the repair of lost rewrites

Found by an independent tester (a model), in the fix of [survivors-5](lost_rewrite_survivors-5.md).

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| rescue-1, rescue-8 | Rewrites of a table with a default of 2 MB exhausted the heap, or made a repair too large to commit. | The archive was bounded only by count. | It omits the text of defaults, and holds at most 4 MiB. |
| rescue-2, rescue-5 | Surviving rows were missing after the repair. | Only shards that the rewrite had written received rows. | Every lost shard without the rewrite does. |
| rescue-4 | Rows were stored twice. | A shard that received no row of a rewrite seems to lack it, so two sources had the same rows. | A row is omitted if any later rewrite sent it to a shard that has that commit. |
| rescue-6 | Restored disks lost a table that was rewritten after their backup. | The archive forgot a rewrite that all replicas had resolved. | It keeps those, and evicts them first. |
| rescue-3 | An index predicate that divided by zero left all replicated tables unavailable. | The repair failed at every retry, and stopped the later ones. | Errors of the classes 22, 23 and 54 send the rows to `recovered_rows_<n>`. Others delay only that table. |
| rescue-7 | A backup that began during a repair could not be resumed. | Its snapshot kept the table's mark. | No snapshot is retained while a table is marked. |

**Tests.** `RewriteArchiveTest` and `LostRewriteTest`.

**Cost.** The metadata state keeps up to 4 MiB of definitions in a healthy cluster too, and each rewrite encodes them once to measure them.
After a loss, every table in the archive gives 57P03 until its shards are checked. Neither was timed.
