# mirror-4: A refresh directly after the source's DROP TABLE raises 40001

Found by independent test, mirror-4. Open.

**Symptom.** 35 of 60 refreshes that came up to 120 ms after the drop raised 40001, and the subscription stayed failed. A second refresh works.

**Cause.** The subscriber commits its failure in the subscription's entry while the refresh, which requires that entry to be unchanged, runs.

**Fix.** None was tried. The refresh would have to repeat its transaction after that conflict, including its notices and its changes of the slot.

**Test.** `KnownSubscriptionIssueTest.refreshesWhileSubscriberFailsAtDroppedTable` is expected to fail.
