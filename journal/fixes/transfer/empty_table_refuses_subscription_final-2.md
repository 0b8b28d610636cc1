# final-2: a table without partitions made CREATE SUBSCRIPTION fail

Found by independent test, final-2.

**Symptom.** An unsupported type in such a table refused a publication that release 0.3.0 accepts. So did a local table of that name with rows. A regression of the fix of stream-6.

**Cause.** That fix counts the table as published, whereas PostgreSQL does not list it.

**Fix.** The table is added inside a savepoint. If that fails for a lasting reason, the statement sends a notice, and the table is in `ignored_tables`.

**Test.** `SourceChangeTest.ignoresTablesWithoutPartitionsThatItCannotStore`.

**Cost.** None.
