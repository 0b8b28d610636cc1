# interval-1: A refresh fails after the source has dropped one table and swapped two

Found by independent test, interval-1.

**Symptom.** After `DROP TABLE t_old` and the renames of `t` to `t_old` and `t_new` to `t`, the subscription fails, and `REFRESH PUBLICATION` raises 55006.
If the local `t` is renamed as that error advises, it receives the rows of the source's `t_old`, and the local `t_old` keeps the rows of the dropped table; only a notice says so.

**Cause.** Only the running subscriber renames local tables, and it cannot pass the drop until a refresh has released the dropped table. That refresh needs the name `t` for the new table.

**Fix.** The refresh creates the new table under the temporary name that the subscriber uses for exchanged names. The commit of its copy renames both tables, so names and rows belong to one LSN.
A released table whose name another published table has taken gets a numeric suffix and keeps its rows. Notices report both names. A running subscription is first waited for, as in connector-7; see mirror-2.
Renaming the subscribed tables in the refresh was rejected: until the copy, the new names would have the rows of an earlier LSN.

**Test.** `SubscriptionTest.refreshesAfterADropAndASwapOfTables` and `keepsNamesOfSwappedTablesUntilCopyCommits`, which failed first.

**Cost.** The key of such a new table is named as `t_1_pkey`. A statement between the refresh and the end of the copy still finds the previous table under the name. Not measured.
