# K59: a backup with a catalog above 16 MiB could not be restored

**Found by** the developers (models), who documented it as a limit. 0.1.0 had no limit, and its backups failed with 54000.

**Cause.** The limit applied to `restore` as to any transaction. Its progress table also counted, so a catalog just below the limit failed
too.

**Fix.** A superuser's `restore` sets `convoy.allow_large_catalog`, which raises the limit of its transactions to 64 MiB. The limit is part
of the commit record, so older entries replay unchanged. The restored catalog cannot grow, like one that was upgraded.

**Test.** `BackupFidelityTest.restoresACatalogAboveTheLimit`.

**Cost.** One more setting. Above 64 MiB, which one commit record cannot hold, only `--table` works.
