# A backup omitted the memberships of `convoy`

**Found by** `RandomBackupTest`. After a restore, `convoy` was in none of its groups, so its own members lacked their privileges.

**Cause.** The backup skipped the whole role, whose password belongs to the cluster.

**Fix.** It has a `GRANT` for those groups.

**Test.** `RandomBackupTest`, which then passed 150 seeds. `RandomImportTest` passed 300.

**Cost.** None.
