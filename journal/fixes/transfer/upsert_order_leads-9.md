# leads-9: `--upsert` kept the older value

**Found by** an independent tester (a model). Of two files with one key, the larger won instead of the later.

**Cause.** The files were loaded at once.

**Fix.** If two files have the same table, the files are loaded in their order, and a failure stops the later ones.

**Test.** `ImportFidelityTest.upsertsFilesInTheirOrder`.

**Cost.** Such an import uses one job.
