# K59: a backup with a catalog above 16 MiB could not be restored

**Found by** the developers (models), who documented it as a limit. 0.1.0 had no limit, and its backups failed with 54000.

**Cause.** The limit applied to `restore` as to any transaction. Its progress table also counted, so a catalog just below the limit failed
too. All definitions were one commit record, which holds 64 MiB.

**Fix.** A superuser's `restore` sets `convoy.allow_large_catalog`, which raises the limit to a twelfth of the node's heap, from 64 to 192 MiB. The limit is part
of the commit record, so older entries replay unchanged. Definitions commit in transactions of 24 MiB, and a view beyond the limit is left out and reported.
The restored catalog cannot grow, like one that was upgraded.

From a backup of 319dbab with 800 views of 105 KB, a node of 2 GB restored all 800 in 15 s. A node of 1 GB restored all rows and 638 views, and listed the others.

**Rejected.** No limit at all: [185 MB of views](../../decisions/catalog/catalog_size.md) have left a cluster without a metadata leader.

**Tests.** `BackupFidelityTest.restoresACatalogAboveTheLimit`, `IncompleteRestoreTest.resumesDefinitionsThatExceedOneTransaction`.

**Cost.** One more setting. Above 24 MiB, a failed restore can leave some of its definitions, from which `--resume` continues.
