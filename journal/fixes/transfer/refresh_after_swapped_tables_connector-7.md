# connector-7: A refresh failed directly after the source had swapped two tables

Found by independent test, connector-7.

**Symptom.** After renames had given a subscribed table's name to a new table, `REFRESH PUBLICATION` raised 55006 and advised a rename.

**Cause.** The refresh looked the new table up by name before the subscriber had renamed the old one.

**Fix.** If a new table has the stored name of a table that is still published, the refresh first waits as `WAIT FOR SUBSCRIPTION` does.
A disabled or failed subscription cannot catch up, and a refresh with `copy_all` may have no slot; for these, see interval-1.

**Test.** `SubscriptionTest.refreshesDirectlyAfterTheSourceHasSwappedTables`, which failed first.

**Cost.** See mirror-2.
