# N15: `import` ignored the default collation of the dumped database

Known in release 0.3.0, N15.

**Symptom.** Text compared by its bytes.

**Cause.** `CREATE DATABASE` was not read.

**Fix.** A linguistic default is refused without `--byte-order-text`, and a default of `C.utf8` becomes the collation of the columns. A dump without `--create` does not name its collation, so it still gets only a message.

**Test.** `ImportedMeaningTest.refusesALinguisticDefaultCollation`.

**Cost.** None.
