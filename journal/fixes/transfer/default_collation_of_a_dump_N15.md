# N15: `import` ignored the default collation of the dumped database

Known in release 0.3.0, N15.

**Symptom.** Text compared by its bytes.

**Cause.** `CREATE DATABASE` was not read.

**Fix.** Another default than `C` is refused without `--byte-order-text`, except [`C.utf8`, which the columns get](unicode_default_of_a_dump_archive-1.md). A dump without `--create` does not name its collation, so it still gets only a message. That part is open.

**Tried and undone.** Refusing such a dump if it has a column of text. With PostgreSQL 15, a database with `C` and one with `en-US`, whose `min(name)` differs, gave the same plain dump, apart from the random key of `\restrict`.
So any rule that refuses the one refuses the other, whose import is documented and right.

**Test.** `ImportedMeaningTest.refusesALinguisticDefaultCollation`. `KnownTransferIssueTest.refusesTextOfAnUnknownCollation` shows the open part.

**Cost.** None.

**Ended in 0.4.0.** A dump whose answers may depend on its locale [needs `--source-locale`](../../decisions/sql/default_collation_in_the_binder.md). Test: `DefaultCollationTest.refusesTextOfAnUnknownLocale`.
