# A conflict repeats only the rejected rows

Closes zonetest-2. It replaces the admission and the polling of [batch conflicts](batch_conflicts.md).

## Problem

A batch that met one changed row bound, looked up and encoded all its rows again: 0.9 to 1.6 statements for each commit. Two batches of the live load share a row with a probability of about 3%,
so 64 open ones have two conflicts each. Admission let every waiter pass after 2 s, and ignored new sessions. On slow nodes a backlog therefore never drained: 0.2 to 1.4 commits a second, with up to 41 retries each.

## Decisions

| Change | Reason |
|---|---|
| `LocalWrite` advances the snapshot, and repeats the lookup for the rows that no shard has accepted | An accepted row is locked and unchanged. Rows without a write are repeated too, so the result is that of the later snapshot. |
| The rollback on a rejecting shard does not delay the repetition | It only guards against a delayed duplicate. |
| `WriteAdmission` has a limit for each node and table, which follows the share of time lost to conflicts | It needs no knowledge of the hardware. Below 1 it is a duty cycle, for gateways with one connection each. |
| One more passes while all admitted ones are idle or long blocked | Idle holders must not stop other writers. |
| A blocked prepare waits on the leader by the holder's id | Each poll had carried the payload and searched its rows. |
| When the holder ends, the rows are repeated at once | Sending the old prepare cost a round only to learn of the conflict. |

Not built: a reply that names the conflicting rows, and accepts the others. It would change the atomicity of a prepare, to save about 30 lookups for each conflict.
Statements without a local plan keep the retained prepares.

## Measurements

Indicative only: form `batch`, 64 connections, 40,000 rows a second offered, 1,000,000 shipments a day. Three nodes and the driver shared six cores of a machine with a load average of 50. Single windows of 13 s.

| Build | Statement retries for each commit | Commits a second | Virtual threads, µs a row |
|---|---|---|---|
| Before | 0.98 | 25.0 | 126 |
| Partial retries and admission (b07e8621) | 0.01 | 29.6 | 96 |

Without overload, virtual threads took 82 to 90 µs in both builds. The changes were not measured apart.

The target share of conflicts was varied in one overloaded cluster with 100,000 shipments a day, in three alternating windows of 7 s each. The product uses 0.4.
More concurrency thus gains little; shorter transactions would.

| Target | Commits a second |
|---|---|
| 0.3 | 32; 36; 31 |
| 0.45 | 32; 39; 31 |
| 0.6 | 26; 28; 27 |

## What failed

The first version started at 8 for each node, and doubled its limit whenever no transaction had ended for a while. It could not tell slow from idle. On cold nodes of two cores with 20,000 shipments a day,
where almost half of all pairs of batches conflict, it admitted 58 transactions and committed 150 rows a second for minutes. Deadlock probes then took 35% of the CPU.

A limit that stayed at 8 through calm periods was also too high: a sudden overload on that data gave 4.9 retries for each commit. The limit now starts at 3, and grows only to twice what is used.
Under overload it settles near 1 on that data, within 7 s of a cold start.

## Bugs found

- A prepare that had been rolled back stayed retainable. A third attempt could have adopted it, if the second had no rows for its shard. This was found by reading.
- After the loss of its lease, a commit reported the schema conflict that followed, and not the cause. `KeyedHistoryTest` showed that error once.
