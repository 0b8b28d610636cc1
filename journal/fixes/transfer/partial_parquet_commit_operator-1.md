# operator-1: a prefix of a Parquet file was committed

**Found by** an independent tester (a model). When another file failed, `import` reported 524,288 of 3,000,000 rows as a loaded file.

**Cause.** The failure interrupted the other loads, and the Parquet reader reports an interrupt as the end of the file.

**Fix.** `ParquetFile` compares the row count with the footer's. `ParallelLoader` interrupts nothing: running loads finish, each commits
explicitly, and every other one is named as not loaded, or as unknown if its `COMMIT` got no answer.

**Test.** `ParquetFileTest`, `ImportFidelityTest.namesEveryFileThatItHasNotLoaded`.

A first test that interrupted the reader passed without the fix, because the reader notices an interrupt only while it waits.

**Cost.** A failed command returns only when its running loads have ended. Each load has two more round trips.
