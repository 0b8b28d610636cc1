# Backup repositories

A logical backup reads all rows through one client, and holds the horizon meanwhile. Closes issue 38, except for the speed of a restore.

## What a backup stores

| Option | Result |
|---|---|
| A replica's checkpoint | Not built. It has pending transactions and compaction jobs, so a restore needs a new cluster with the same ids, and cannot select a table. |
| The segments that a scan sees, each with a bitmap of invisible rows | Chosen. The scan's pin replaces the snapshot at once, and hard links replace the pin before the upload. |

The catalog is the SQL of `convoy.definitions`. Copying `CatalogEntry` records would have to map the ids inside views, dependencies and types, once for each kind of object.
Only the stored columns and spread keys are kept as records, because segments depend on them.

The status of a repository is sent between the nodes. As a catalog entry, it would invalidate all cached plans each minute.

## Pruning without locks

A grace period or a lease fails with a paused writer or a wrong clock. Numbering the backups, and putting the number into each key, needs neither.
One case remains: a writer that pauses until its number has been used and pruned can create that descriptor again. The `first` marker hides it.
`RepositoryTest` nests and crashes random backups and prunes before every request. The price is that one of two concurrent backups repeats its upload.

## Restoring

Segments go through the Raft log as prepares, in parts of 64 MB that commit with their progress. They keep row ids and versions, so `SkipNumbers` raises the
target's counters and ends the epochs that could allocate those ids. A gateway now takes its id prefix from its latest registration.

The goal was 200 MB per core-second. Warm, three replicas reach 37, and one reaches 96. The 17.2 core-seconds for 636 MB on three replicas:

| Threads | User | System |
|---|---|---|
| Apply: assembling chunks, checksum, writing the segment | 2.0 | 2.6 |
| Log writer | 1.1 | 1.8 |
| The `raft` pool, which saves checkpoints | 1.5 | 0.9 |
| Transport | 1.1 | 0.8 |
| JIT compiler | 1.6 | 0.1 |
| All others, with reading and SHA-256 | 3.0 | 0.7 |

System time alone is twice the budget of 3.2 s, so fewer copies in the heap cannot reach it. Each replica would have to download the file, with only its hash in the log.
That was not built: replay and lagging replicas would then need the repository, or a protocol to fetch the file from a peer.
