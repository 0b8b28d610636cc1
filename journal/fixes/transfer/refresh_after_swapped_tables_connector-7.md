# connector-7: A refresh failed directly after the source had swapped two tables

Found by independent test, connector-7.

**Symptom.** After renames had given a subscribed table's name to a new table, `REFRESH PUBLICATION` raised 55006 and advised a rename.

**Cause.** The refresh looked the new table up by name before the subscriber had renamed the old one.

**Fix.** The new table has a temporary name until its copy commits; see interval-1. The first fix waited for the subscriber's rename, which a disabled or failed subscription cannot make.

**Test.** `SubscriptionTest.refreshesDirectlyAfterTheSourceHasSwappedTables`, which failed first.

**Cost.** See interval-1.
