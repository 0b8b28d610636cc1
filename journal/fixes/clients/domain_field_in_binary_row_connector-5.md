# connector-5: a binary row names the base type of a domain column

Open. Found by independent test, connector-5. Release 0.3.0 has it too.

**Symptom.** asyncpg raises `OutdatedSchemaCacheError` for `SELECT lanes FROM lanes` if that table has a column of a domain.

**Cause.** `RecordFormat.createValue` takes each field's OID from its `SqlType`, which has no domain. The driver compares it with `pg_attribute.atttypid`.

**Options.** None was tried. The constructor could take the OID as an argument, but nodes of 0.3.0 evaluate it during an upgrade. The sender could look up the fields of the row type, also inside arrays and other rows.

**Test.** `KnownResultMetadataIssueTest.sendsDomainOfFieldInBinaryRow` is expected to fail.
