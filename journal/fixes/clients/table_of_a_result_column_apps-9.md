# apps-9: a result does not name the table of a column

Open. Found by an independent tester (a model). Build 1ab9eb4e has it too.

**Symptom.** JDBC's `getTableName` is empty, `isNullable` is unknown, and an updatable `ResultSet` fails with 42601.

**Cause.** `MessageWriter.writeRowDescription` sends 0 for the table's OID and the column's number.

No fix was tried: the binder would have to trace each result column to its table. `KnownResultMetadataIssueTest` shows it.
