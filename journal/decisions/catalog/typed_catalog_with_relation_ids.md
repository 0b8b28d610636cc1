# A typed catalog, keyed by relation id

Closes [stress-8](../../fixes/catalog/catalog_copies_stress-8.md).

## Problem

A design review (by a model) found three faults in the catalog, and measurements confirmed the last two.

- Tables and views were keyed by name, and a table id changed with every `TRUNCATE` and rewrite. Privileges needed a second identity in a
  string property, and a rename had to move it. Three classes searched for dependent views.
- Each schema change copied, measured and sent the whole catalog, so creating tables took quadratic time.
- A transaction with a schema change of its own held a copy of all maps.

## Decision

The catalog is a set of typed persistent maps (PCollections). One record type, `CatalogEntry`, is the unit of changes, preconditions, deltas,
snapshots and the size limit. Lookups by name, table id and dependency are secondary indexes that each node derives. The leader remembers
the log index of the last change of the 65,536 most recently changed keys, and sends a gateway that is further behind the whole catalog.

| Single runs; nodes of 1 GB that share four busy cores | `8e48acdc` | Now |
|---|---|---|
| 1,000 tables, one by one, on three nodes | 11.4 s | 7.2 s |
| 10,000 tables | 628 s | 39.7 s |
| The second and the tenth thousand | 19 s, 151 s | 3.5 s, 3.4 s |
| Live heap of one node with 10,000 tables | 29 MiB | 30 MiB |
| The same with 300 open transactions that have each created a temporary table | 571 MiB | 67 MiB |

## Alternatives

These were judged by reading, and not built.

| Option | Why not |
|---|---|
| Put the relation id into `TableDescriptor` | Every prepare logs that record, and shards do not need the id. |
| Maps of opaque bytes, decoded by the server module | Every authorization would decode again, and the conversion needs the types anyway. |
| Compute a delta by comparing two versions | The leader would have to keep old versions, and the comparison is linear. |
| Translate old log entries into the new changes | Their results depend on the order of names, on sizes of Base64 text and on digests. One different result would shift all later commit versions. |
| Keep retained snapshots as decoded catalogs | They would share nothing after a restart, and take several times the memory. |
| Maintain a digest of the catalog for remote plans | A digest of the relations that the plan reads needs no state. |

## Old logs

`cluster.migration.catalog` is a deliberate copy of the old rules. It runs until the entry that raises the cluster version to 4, which converts its state.
A table's id becomes its relation id, and each view gets a new one. The state machine cannot bind SQL, so a converted view has edges to all
columns of the relations that it names. It gets no edge for a name that is missing at the conversion.

Build `8e48acdc` applied 200 random logs of 1,200 steps, with conflicts and accepted losses. The replay gave the same reply, commit version and horizon
after every entry. `LegacyReplayTest` keeps one of these logs. Three-node clusters of all three released builds, each with a snapshot and a log,
returned the same rows and refusals to four users after the upgrade, following a clean stop and following a kill.

## What failed

- The first converter omitted the indexes. `StoredFormatTest` caught it; the replay test could not, since it compares replicas with each other.
- The first edges omitted `regclass` literals, so `DROP TABLE` ignored such a view.
- Choosing the name of a primary key scanned all tables, and needed one more secondary index.
