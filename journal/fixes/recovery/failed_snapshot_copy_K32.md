# K32: a replaced node's first snapshot copy failed

Seen once at 2 TB; the node passed its gate after 218 s. The logs are gone, and the failure's cause stays unknown.

**By reading.** A copy ends with its first failed request, and a peer that misses a ping for 1 s fails them all. So one pause of a loaded one-core node is enough. The next attempt keeps the files, also with another source,
because leaders plan the merges and replicas therefore have the same segments. A replica had 4.75 GB and a one-core source sends 48 MiB a second, so about 95 s of the 218 s needed no failure.

**Tried.** `InterruptedCopyTest` fails a copy and makes it finish from another source. It finished in all 6 runs, but the first source [kept its snapshot for good](abandoned_snapshot_offer.md), which is fixed.
No copy of that size was made.
