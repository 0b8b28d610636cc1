# steward-7: the text of a dumped WIN1252 database sorted differently

Found by independent test, steward-7.

**Symptom.** `max(name)` was `é` in PostgreSQL and `€` after an import with status 0.

**Cause.** The collation `C` compares the bytes of the database's encoding. `DumpedCollation` read only the locales of `CREATE DATABASE`.

**Fix.** As a subscription does, the import requires `--byte-order-text` for an encoding other than `UTF8`, `LATIN1` and `SQL_ASCII`.

**Test.** `ImportedMeaningTest.refusesAnEncodingWithAnotherByteOrder`, seen to fail first.

**Cost.** Such a dump needs the option.
