# K10: five answers at 2 TB were too high

Seen once, after load drivers had been killed, which [is a sufficient cause](../../decisions/benchmark/many_machines.md#answers-that-differed). It did not repeat, and the logs are gone.

**Tried.** The benchmark ran for 200 s on five nodes at size `tiny`, through five SIGTERMs, a kill, an empty disk and a pause of 12 s. The audit of 14,588 inserts and all 1,877 checkable answers were right.
Two loads by 192 connections, with 25 elections, stored exactly their 19.2 million rows. The history check, whose tables have no key that would hide a second copy, saw none in over 200 faults.

One way to store a write twice [was found since](../clients/error_after_commit_history-2.md). It needs a prepared statement and `ADD COLUMN`, and the benchmark's writers use neither.
