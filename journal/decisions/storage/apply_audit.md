# Audit of apply, flush, merge and checkpoint

By a developer (a model), after recovery-2, recovery-3, recovery-9 and leads-5 had shown that a committed entry could fail on every replica.
The question for each step was whether its content can raise an exception, or take memory beyond the entry's size.

| Step | Result |
|---|---|
| Assembling a payload | Copies its chunks once. The leader limits them to a quarter of the heap. |
| Finding deleted rows, checking keys | Read one block at a time. Only a corrupt block and the key's text could raise; both are handled. |
| Recent rows, `ADD COLUMN` | Proportional to the entry, now that initial values are stored once |
| Rollback, outcome, drop, removal | Only release state. A commit without a prepare is refused before it changes anything. |
| Flush | At most 16 MB, or one row |
| Merge | At most 40 MB, or one input that was written whole. Absent and corrupt inputs no longer fail it. |
| Checkpoint | 64 rows at a time, without initial values |

`ExtremeWriteTest` then ran random writes with extreme values on a heap of 240 MB, and found three more ways to end a node.

**Numerics with many digits counted as 8 bytes** in batch sizes, in the size of a vector and in the limit on added defaults. A default of `1e100000` made
statistics and a table rewrite exhaust the heap. All three now count the digits. A merge also skips a first input that only the initial values of added columns make too large.
Estimating the size from `BigDecimal.precision()` computed a power of ten for each value, which made one rewrite take 68 s, so the estimate uses the bit length.

**Write buffers and merges had 32 MB on any heap,** several times over while they are encoded. A load of wide arrays ended the node. Both sizes now follow the heap and the number of
cores. They are unchanged from 640 MB for two cores on.

**Every replica could run a job at once,** because commands that wait for flushes run the jobs in their own threads. A semaphore now limits a process to one job for every four cores.

**Tests.** `ExtremeWriteTest`, `LongDefaultTest.countsDigitsOfNumericDefaultInSample`. `ReleasedResourcesTest` checks that every kind of write releases its state.

**Cost.** Smaller nodes write smaller segments of wide rows.

**Not bounded.** A node that is much smaller than the gateway and the leader applies what they have admitted. A single row may have 64 MB. A segment whose header is corrupt
keeps a replica without peers from starting.
