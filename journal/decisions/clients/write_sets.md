# Pipelined writes run as write sets

**Problem.** Each upsert, update or delete of a JDBC batch paid a snapshot, a plan and a round of replication: 700 rows a second. Plain inserts were acknowledged
before their checks, so an error went to the wrong statement (K69), and nothing could be retried (K58).

**Design.** `PipelineLookahead` reads up to 512 KiB of messages without changing the session. `WriteSetRunner` runs the longest prefix that commutes, as one write for each table,
under a savepoint. The messages are then processed as usual, and each Execute takes its stored result. Any later error fails the transaction, so a skipped statement never commits.
A failed set is rolled back and repeated at a quarter of its size, until one statement fails by itself.

Each statement's expressions are bound with its own parameters, and `StatementValues` then moves the differing constants into columns. So types may change within a batch.

Two options were not built. Withdrawing replies leaves the effects of later Parse messages. Binding once, with parameters as columns, changes how constants get their types.

**Measurements.** Indicative only: single runs of 5 s on a busy machine, one connection, 500 rows a transaction, 100,000 rows of 11 columns, 6 shards.
Three nodes and the client shared four cores, and the rates were still rising with compilation. There is no run of the earlier code in this setup.

| Form | Rows a second | CPU per row on all nodes, µs |
|---|---|---|
| Batch of upserts | 4,800 | 490 |
| Batch of updates | 6,100 | 430 |
| Batch of deletes, rolled back | 7,500 | 360 |
| Multi-row upsert | 6,600 | 360 |
| Delete by a list of composite keys, rolled back | 12,000 | 200 |
| `UPDATE ... FROM unnest`, which is unchanged | 14,100 | 180 |

Three later runs of 6 s on the same cluster gave 8,500, 7,900 and 5,900 upserts a second, at 210 to 330 µs.
The goal of 20,000 upserts a second is not shown. A profile of the gateway had 16% in encoding plans, 12% in optimizing, 12% in parsing dates, 7% in parsing SQL, 6% in decoding
parameters a second time and 4% in printing plans. A later change addressed the dates, the second decoding and the printing; its gain was not separable from the noise.

**Next.**

- Hold constant `VALUES` as one encoded batch, which no rewrite, fingerprint or codec walks. Until then, skip the keys of the plan and subplan caches for such writes (11% of the profile).
- Combine `ON CONFLICT` clauses with parameters, and put the n-th occurrence of each key into the n-th set.
- `InsertBatch` remains for pipelines over 4 MiB, because a transaction holds only 64 MB of small writes per shard. Delete it once storage spills those.

**Tests.** `RandomPipelineTest`, `BatchConflictTest`.
