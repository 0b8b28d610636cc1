# The size of the catalog

56 views with a pasted list of 3.3 MB each left a cluster without a metadata leader, and a node ran out of memory while it encoded them into a snapshot.
Dropping them logged all the text again.

| Option | Outcome |
|---|---|
| Check a limit on the gateway | Not enough: concurrent transactions each see room. It stays as an early refusal. |
| Check every commit in the commit log | Replaying an older log would refuse commits that were acknowledged. |
| The gateway adds the check to its commit (chosen) | Exact, and older entries do not carry it. |
| Send changes instead of the whole schema, and stream snapshots | Not built. Every schema change therefore still sends up to 16 MiB to each node, which was not measured on a large cluster. |

The size counts characters instead of encoded bytes, so that no change of the codec can make replicas disagree.

Statistics had the same gap: 142 small tables of 1,500 columns took 1,058 MB of a node's heap. They only affect estimates, so they are reduced instead of
refused. Evicting the statistics of whole tables would have spoiled plans in an ordinary schema of a hundred tables; the largest lose one level of detail instead.
With 30, 60, 90 and 120 such tables, the live heap was then 163, 133, 224 and 281 MB.
