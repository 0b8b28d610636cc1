# Restoring old backups whole

Closes K59 and repairs-2.

**Large rows.** Version 0.1.0 limited a row only by its messages of 256 MiB, and `restore` refused one above 64 MiB. The reason for that limit is memory, since each replica
holds several copies of a row. So a superuser's `restore` raises the fixed limit to 256 MiB and keeps the one of a twelfth of the heap.
A backup of 319dbab with rows of 70 and 198 MB failed on two nodes of 1 GB with a message that names `--memory`. With 4 GB, `--resume` finished in 17 s, and a new backup had the same bytes.
Raising the limit for every session was rejected: any writer could then send such entries through Raft.

**Large catalogs.** Views beyond the heap's share were left out, and the restore ended. It now fails, and resumes on larger nodes.
Only definitions beyond 192 MiB are still listed and left out, because a starting node receives the catalog in one message.

**Role settings.** Version 0.1.0 had no limits, so its settings are now restored as the role's own; they had all become limits. Build 1ab9eb4e wrote own and assigned values alike.
Where their order does not tell them apart, the role still gets the reading that allows it less, but `restore` prints the statements for the other one, and exits with 3.
Treating them all as the role's own would lift real limits.

**Tests.** `FirstFormatRestoreTest`, `ReleasedInputTest`.
