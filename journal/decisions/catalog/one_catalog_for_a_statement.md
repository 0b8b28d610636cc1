# One catalog for a statement under REPEATABLE READ

A statement is bound in its snapshot, but its writes, privileges and policies belong to the latest catalog. Each check listed by hand what had to agree, and each list had gaps.

| Option | Assessment |
|---|---|
| Extend the lists | A list cannot know the names that binding did not find, or the objects of a quoted function body |
| Bind in the latest catalog, as PostgreSQL does | The rows of the snapshot have the old columns, and the storage of a rewritten table is another |
| Raise 40001 after any schema change | Every temporary table of another session would fail all open writers |
| Compare the closure of the stored references | It misses the search path, overloads and quoted bodies |
| **Record the lookups of binding, and repeat them in the latest catalog** | Chosen. It needs no knowledge of the kinds of statement or definition |

`CatalogLookups` records names, ids and function names, also those that denote nothing. `SchemaVersions` says when an object is unchanged:
a table that is only read may have other columns, a sequence other options, and an enum more labels. `OutdatedWriteChecker` adds what concerns the target:
its storage, constraints, unique indexes and columns, and for a schema change the indexes, sequences and users that it has gained.
The checks of the target and of its domains are bound too, since a write binds them only when it runs.

**Cost.** Each write after the first statement of such a transaction reads the metadata once. Other roles than the administrator already did, and share that round trip.
The second binding happens only if some schema change has committed since the snapshot. Not measured. No format changes.
