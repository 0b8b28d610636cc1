# relapse-2: the tests of a discarded disk failed intermittently

Found by independent test, relapse-2, and by a full run. No release has this bug.

**Symptom.** The two tests of `DiscardedDiskTest` failed in 1 of 12 and 2 of 6 runs.

**Cause.** They assumed that the discarded shard log wins the election, but the two restored replicas can elect each other.

**Fix.** `VoteFilter` lets only the discarded log win. The checks are unchanged, and passed 21 and 26 runs under load.
The expected failure of [outage-1](../recovery/catalog_of_other_history_outage-1.md) still accepts any exception as its symptom.

**Cost.** None.
