# N15: `import` ignored the default collation of the dumped database

Known in release 0.3.0, N15.

**Symptom.** Text compared by its bytes.

**Cause.** `CREATE DATABASE` was not read.

**Fix.** Another default than `C` is refused without `--byte-order-text`, [also `C.utf8`](unicode_default_of_a_dump_archive-1.md). A dump without `--create` does not name its collation, so it is refused too if it creates a column of text or JSON without a collation of its own.
Refusing only where the stored values sort differently would not do: `name > 'M'` differs for any value.

**Test.** `ImportedMeaningTest.refusesALinguisticDefaultCollation` and `refusesTextOfAnUnknownCollation`. The other tests, and the reproductions, that import such a dump now pass the option.

**Cost.** Scripts need `pg_dump --create` or `--byte-order-text`.
