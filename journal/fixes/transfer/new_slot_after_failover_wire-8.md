# wire-8: a slot that was created again after a failover was accepted

Found by independent test, wire-8.

**Symptom.** The subscription kept a row that the failover had lost, and lacked the rows before the new slot.

**Cause.** `SourceHistoryCheck` took the log below the slot's confirmed LSN for the applied one, whoever had created the slot.

**Fix.** The position names the server's start time, its timeline and the slot's restart LSN. Another timeline must contain the previous one up to the applied LSN, or the subscription fails. After a restart on the same timeline, a slot that has passed the last commit and has another restart LSN causes a copy. Copying after every restart was not built, since a quiet publication's slot has usually passed its last commit.

Those fields are stored from cluster version 5 on. Without them, such a slot causes a copy unless the source has been a primary since before the last commit.

**Test.** `SourceSettingsTest.detectsNewSlotOnOtherLog` and `EarlierReleaseSubscriptionTest.copiesUnlessServerHasWrittenLastCommit`. A cluster that was upgraded from 0.3.0 and not finalized had the right rows after a restore, and after a promotion.

**Cost.** One more query for each commit; not measured. Before `finalize-upgrade`, a subscriber that starts can copy a quiet publication again, if its source was promoted or has restarted.
