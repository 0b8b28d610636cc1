# Parallel backup

**Problem.** One connection copied 73 MB a second, or 40 TB in six days, and a failure meant starting again.

**Sharing a snapshot.** PostgreSQL's exported snapshot ends with its transaction, so it allows parallel connections but no resumption. A retained snapshot is
a catalog entry instead, which holds back the horizon and includes the schema, so that a backup also survives `DROP TABLE`. It expires, because a forgotten one would
retain deleted rows without end.

**Dividing a table.** A part per shard needs a new kind of scan, and restores badly into another shard count, where each part gives every shard a few rows of every day.
Ranges of the sort key need only SQL, and restore as whole days. Only ranges were built.

| 2.4 GB of CSV, one node with four cores on a busy machine | Seconds |
|---|---|
| Backup, one job | 39.6; 41.0 |
| Backup, four jobs | 13.3; 18.6 |
| Restore, four jobs | 22.2 |

All data still passes through the one machine that runs the command, and there is no incremental backup.
