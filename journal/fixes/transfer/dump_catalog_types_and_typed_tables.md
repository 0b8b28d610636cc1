# Dumps with catalog types, typed tables and domains

Leads of an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A dump with a `"char"` or `regclass` column was refused. | `import` tests a type with a cast, which accepts these for catalog queries. | They become `text`, with their literal defaults. |
| `CREATE TABLE ... OF type` was left out, and the load of its rows failed. | The statement has no column types. | `DumpedTypes` takes them from the dump's `CREATE TYPE`. |
| A column of a boolean domain got `true` from `--inserts`, and `t` from `COPY`. | The column is `text`, and the server cast the constant. | Booleans and numbers are sent as string literals. |

**Tests.** `DumpImportTest`: `storesCatalogTypesAsText`, `readsTheColumnsOfATypedTableFromItsType`, `storesTheSameTextFromInsertAndCopy`.

**Cost.** One more pass of a regular expression over each dumped `INSERT`.
