# interval-1: A refresh fails after the source has dropped one table and swapped two

Found by independent test, interval-1. Open.

**Symptom.** After `DROP TABLE t_old` and the renames of `t` to `t_old` and `t_new` to `t`, the subscription fails, and `REFRESH PUBLICATION` raises 55006.
If the local `t` is renamed as that error advises, it receives the rows of the source's `t_old`, and the local `t_old` keeps the rows of the dropped table; only a notice says so.

**Cause.** Only the running subscriber renames local tables, and it cannot pass the drop until a refresh has released the dropped table. That refresh needs the name `t` for the new table.

**Fix.** None was tried. The refresh would have to rename local tables, and to decide what becomes of the released table that holds the name `t_old`.

**Test.** `KnownSubscriptionIssueTest.refreshesAfterADropAndASwapOfTables` is expected to fail.
