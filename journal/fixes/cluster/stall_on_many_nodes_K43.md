# K43: a run on 197 nodes stalled for 5 s

Seen once. Simultaneous Raft snapshots [fit it](../../decisions/recovery/raft_overload.md), and have had jitter since. It did not repeat, and the cause stays unconfirmed.

**Tried.** Three one-core nodes held one shard of about 3,400 files, with `--max-log-mb 8`, so that each replica saved a snapshot about every 8 s, often in the same second as another.
One client alternated inserts and reads for 100 s, at a load average of 180. Of 1,343 pairs the median took 20 ms, the first 0.93 s, and no other more than 0.23 s.

That is a fifth of the files of a replica at 2 TB, without a restart before it, and three nodes instead of 197.
