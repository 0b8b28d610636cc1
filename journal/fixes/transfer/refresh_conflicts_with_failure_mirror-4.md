# mirror-4: A refresh directly after the source's DROP TABLE raises 40001

Found by independent test, mirror-4.

**Symptom.** 35 of 60 refreshes that came up to 120 ms after the drop raised 40001, and the subscription stayed failed. A second refresh works.

**Cause.** The subscriber commits its failure in the subscription's entry while the refresh, which requires that entry to be unchanged, runs.

**Fix.** After 40001, a refresh runs once more in a new transaction. A failed subscription has no subscriber, so that conflict cannot recur.

**Test.** `SourceTransactionTest.refreshesWhileSubscriberFailsAtDroppedTable`, which failed first.

**Cost.** The second attempt. Not measured.
