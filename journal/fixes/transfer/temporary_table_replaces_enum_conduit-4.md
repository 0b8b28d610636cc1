# conduit-4: a reader's temporary table made a subscription fail

Found by independent test, conduit-4.

**Symptom.** When the source renamed a label, the subscription failed on a partial index or a policy of that column. A regression of the fix of subscriptions-6.

**Cause.** The temporary table counted as another user of the enum, so the subscribed column got a new type.

**Fix.** Temporary tables do not count, and see the new label. A partial index or a policy still prevents the change of type that a permanent table causes, as a view does, and a partial index prevents the rename of its column. The subscription then fails and names the cause.

**Test.** `SourceChangeTest.renamesLabelBesideTemporaryCopy`.

**Cost.** None.
