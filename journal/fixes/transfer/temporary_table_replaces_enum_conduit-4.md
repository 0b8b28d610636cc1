# conduit-4: a reader's temporary table made a subscription fail

Found by independent test, conduit-4.

**Symptom.** When the source renamed a label, the subscription failed on a partial index or a policy of that column. A regression of the fix of subscriptions-6.

**Cause.** The temporary table counted as another user of the enum, so the subscribed column got a new type.

**Fix.** Temporary tables do not count, and see the new label.

A partial index also prevented the rename of its column. `RENAME COLUMN` now rewrites its predicate, as it did for unique indexes, with log entries that 0.3.0 applies alike.

**Still open.** The subscription fails and names the cause in two cases:

- A permanent table shares the enum, so a renamed label gives the subscribed column a new type, which a view, a policy or a partial index prevents. Renaming the label in place would change that table's rows (subscriptions-6). Adding the new label beside the old one would silently change which rows a policy hides. Both were rejected by reading.
- The source renames a table whose name is in the text of a local index predicate.

**Test.** `SourceChangeTest.renamesLabelBesideTemporaryCopy` and `renamesColumnsOfPartialIndex`, which failed first. `IndexMaintenanceTest.keepsPredicateOnItsRenamedColumn` replaces the assertion of `0A000`. `KnownSubscriptionIssueTest` shows the open cases.

**Cost.** None.
