# The crashes and hangs of 0.3.0 at ten times their size

The independent testers' reproductions ran once each, on nodes of 1 GB with 2 cores (batches-9: 1 core, and 768 MB at its original size). Up to nine nodes shared four cores, so times are upper bounds.
Unless a row says otherwise, no node exited, lost its lease, or logged an `OutOfMemoryError` or a stack overflow.

| Id | Original; control | Larger input | Outcome |
|---|---|---|---|
| stress-1 | Pass; pass | 1,500 tables; 50,000 labels | Created, and served after a restart; 54000 above 10,000 labels |
| stress-2 | Pass; pass | 2,970 waiters (a node accepts 1,000 sessions) | **Nodes lost their leases.** See [the fix, and what remains](../transactions/lock_queue_probes_stress-2.md). |
| stress-3 | Pass; pass | A key of 620 MB | 54000 |
| stress-4 | Pass; pass | 200,000 rows; 6,000 labels | 53200; stored |
| stress-5 | Pass; pass | 10,050 nested updates | 54001 at the depth limit; the backup restores |
| stress-6 | Pass (the rename took 110 s); not run | 70,000 tables | 54000 at about 60,000 tables. On one node, [their rename took 192 s](../catalog/schema_rename_policy_check_stress-6.md), and delayed an insert by 9.7 s |
| stress-7 | Pass; pass | 50 sessions; arrays of 100 MB | 2 stored and 48 got 53200, within 4 s; the connections end (08P01) above 32 MiB |
| stress-8 | Pass; pass | 2,000,000 elements | Two statements got 57014, and two finished |
| stress-9 | Pass; pass | 1,000 rows | Read, also after a restart |
| stress-10 | Pass; pass | 120,000 inserts | 3 segment files |
| stress-11 | Pass; pass | 80 sessions | All ended; 57014 at the timeout |
| leads-11 | Pass; pass | 3,500 steps of 500 levels | Stops early; served after a restart |
| leads-14 | Pass; pass | 1,000 sessions, of which 162 ran in the script's 100 s; views of 10 MB | 53200 from the 14th session on; 54000 |
| batches-9 | Pass; pass | 40,000 statements; 14,400 rows each | Stored; stored |
| batches-10 | Pass; pass | 60 MB among 1,000,000 rows | Read and updated |
| values-9 | Pass; pass | 25,000 elements and 200,000 rows | 207 correct answers |

No limit was added.
