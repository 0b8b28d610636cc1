# Pipelined prepares, deferred index writes and entry groups

[The write buffer](write_buffer.md) has replaced this design, except for the entry groups.

## Problem

Five single-row updates and their commit waited for 11 rounds of replication, and each statement looked index rows up on other nodes. 435 such transactions a second
saturated 24 cores. A batch of four statements sent a prepare for each shard, relation and statement. Every log entry costs three fsyncs and about ten thread wake-ups.

## Decisions

| Change | Mechanism |
|---|---|
| No index write without a change | The address of an updated row has the old values of all index columns, and `IndexWriter` compares them for each row. The assigned columns would not tell for a full-row upsert. |
| No index lookup | The address has the predicate's columns. A row of a spread key is deleted on both candidate shards, each of which skips it if it is absent. |
| One index entry for each shard and transaction | `DeferredIndexWrites` holds encoded prepares. They keep their statement numbers, so savepoints need no special case. |
| No round for a small statement | The leader replies provisionally (`PreparePreview`, `LockSet`). Applying the entry still decides, so no replica depends on the leader's memory. |
| Shared entries | `ProposalQueue` groups on the leader, for all gateways. A gateway's own batching would have held a pipelined prepare behind the entry in flight. |
| Cheap descriptors | `@Interned` caches a descriptor's bytes and its decoding. A reference by id would save the bytes too, but needs replicated state for every version of a table. |

The queue waits 4 ms times the square of the fraction of entries that find it occupied. A single client therefore never waits.

Index writes change only the upper half of a transaction's write fingerprint, and a table scan compares the lower half. A scan of an index that lacks a deferred write fails, and cannot give a wrong answer.

This replaces the [first design](deferred_index_writes.md), which kept rows, merged them, and needed a rollback after a wrong guess about a spread key. Its one timeout was never reproduced, so its cause remains unknown.

## Measurements

Indicative only: three nodes and the driver shared five cores of an overloaded machine, so only the ratios mean much. Form `transactions`, 64 connections, 12 shards, two alternating
windows of 6 s in one cluster, with temporary switches. CPU is that of all nodes, without the JIT compiler.

| Variant | CPU for each transaction, ms | Transactions a second |
|---|---|---|
| No background writes | 17.4; 20.9 | 212; 159 |
| Deferred index writes | 15.6; 19.2 | 234; 185 |
| Also pipelined prepares (the product) | 14.0; 16.2 | 262; 227 |
| The same with an interval of 30 ms | 11.7; 14.5 | 313; 254 |

At these rates the interval of 4 ms changed nothing; the last row imitates its effect at eight times the rate. The other changes were not timed by themselves.
On three idle nodes of 8 cores, 9bad5da1 reached 1,666 transactions a second on 17 cores: 8.3 for sessions, 3.1 for apply, 2.0 for transport and 1.9 for the log. The goal of 2,000 on 8 cores is missed.

Next: one fsync for the groups of a node, and a packed form of the outcomes that each entry and read token repeats.

## What failed

- An optional delete first found the predecessor that its own transaction had deleted on the other candidate shard, and failed with 21000. `IndexedTransactionsTest` showed it.
- Ordering dependent prepares within one entry was rejected: after a blocked insert, the optional delete of its row would pass. Writes that share a row go in separate rounds.

## Cost

A provisional lock dies with its leader. If another transaction takes the row before the gateway has sent the prepare again, the first fails with 40001.
A full disk or an unavailable shard of an index now fails the commit, and not the statement.
