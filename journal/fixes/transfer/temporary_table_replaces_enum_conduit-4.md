# conduit-4: a reader's temporary table made a subscription fail

Found by independent test, conduit-4.

**Symptom.** When the source renamed a label, the subscription failed on a partial index or a policy of that column. A regression of the fix of subscriptions-6.

**Cause.** The temporary table counted as another user of the enum, so the subscribed column got a new type.

**Fix.** Temporary tables do not count, and see the new label.

A partial index also prevented the rename of its column. `RENAME COLUMN` now rewrites its predicate, as it did for unique indexes, with log entries that 0.3.0 applies alike. The rename of a table removes its name from the columns of such a predicate in the same way.

**Still open.** The subscription fails and names the cause if a permanent table shares the enum, so a renamed label gives the subscribed column a new type, which a view, a policy or a partial index prevents. Renaming the label in place would change that table's rows (subscriptions-6). Adding the new label beside the old one would silently change which rows a policy hides. Both were rejected by reading.

**Test.** `SourceChangeTest.renamesLabelBesideTemporaryCopy` and `renamesColumnsOfPartialIndex`, which failed first. `IndexMaintenanceTest.keepsPredicateOnItsRenamedColumn` replaces the assertion of `0A000`. `KnownSubscriptionIssueTest` shows the open case. `SourceChangeTest.renamesTableOfPartialIndex`, an expected failure before, and `IndexMaintenanceTest.renamesTableThatAPredicateNames` cover the rename of a table.

**Cost.** None.
