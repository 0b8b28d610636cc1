# K59, K61: what `restore` still refuses

**Open.** Each case fails with a clear error, and the backup stays usable.

- A row above 64 MiB, which only 0.1.0 could store, fails its part with 54000. Every replica holds several copies of a row while it logs
  it, and cannot refuse to, so the limit was not lifted for `restore`. `KnownRestoreIssueTest` shows it.
- Views beyond [the raised catalog limit](large_catalog_restore_K59.md), also only from 0.1.0, are left out and listed. All rows are restored.
- A node of 1 GB refused one of four parts whose rows had 62 MiB of line feeds, with 53200. Nodes of 2 GB restored them
  ([unrestorable_values_operator-14.md](unrestorable_values_operator-14.md)). Removing the escapes while reading would halve the need; it was not tried.
