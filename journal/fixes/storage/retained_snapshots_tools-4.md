# Retained snapshots counted as definitions, and used newer statistics

Ids: tools-4, tools-5. Found by an independent tester (a model).

**How it showed.** `backup` failed with 54000 once the definitions exceeded 6.9 MiB of the allowed 16. A query on a retained snapshot failed with XX001 after a later `DROP COLUMN` and `ANALYZE`.

**Cause.** A retained snapshot is a property with a Base64 copy of the schema, and the limit counted it. It is read with the newest statistics, in which a dropped column has a placeholder of another type.

**Fix.** Commits now end with `RequireDefinitionSize`, which omits retained snapshots. `RequireSize` keeps its way of counting for old log entries. The gateway refuses a new snapshot
while the others take more than 48 MiB, so the first is always possible. A table that has lost a column since the snapshot is planned with its row count alone.

**Tests.** `CatalogLimitTest.limitsRetainedSnapshotsApartFromTheDefinitions`, and `SchemaRaceTest.readsADroppedColumnInARetainedSnapshot`.

**Cost.** One more kind of record in the metadata log. The schema that each change sends to every node can be larger by the retained snapshots.
