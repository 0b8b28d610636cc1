# rebuild-2: a table whose rewrites exceed the archive is not repaired

Found by an independent tester (a model).

**Symptom.** The survivor missed `SET NOT NULL` on each of 260 columns. After `accept-data-loss` the table had none of its 20 rows.

**Cause.** Each rewrite stores two definitions, so these exceed the archive's 4 MiB, and the table's whole sequence is evicted.

**Fix.** Open, and none was tried. Without the limit, [the metadata members exhaust their heaps](rewrite_repair_rescue-1.md). Storing only the
differences between definitions would raise it for wide tables, but not remove it.

**Test.** `RewriteArchiveTest.plansNoRepairForATableWhoseRewritesExceedTheLimit` shows it.

**Cost.** None.
