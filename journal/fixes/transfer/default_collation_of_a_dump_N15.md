# N15: `import` ignored the default collation of the dumped database

Known in release 0.3.0, N15.

**Symptom.** Text compared by its bytes.

**Cause.** `CREATE DATABASE` was not read.

**Fix.** Another default than `C` is refused without `--byte-order-text`, [also `C.utf8`](unicode_default_of_a_dump_archive-1.md). A dump without `--create` does not name its collation, so it still gets only a message.

**Test.** `ImportedMeaningTest.refusesALinguisticDefaultCollation`.

**Cost.** None.
