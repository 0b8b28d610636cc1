# Schemas, and views that are bound by id

## Problem

In a trial by a model, 6 of 11 dbt models failed. There was one schema, and a view was text that was bound by name, so no table under a view
could be renamed, and one `SELECT *` view stopped `ADD COLUMN`.

## Decision

**One kind of catalog object.** A schema is a `RelationDescriptor` whose own schema is the empty name, and a materialized view is a table with a query.
Names, owners, privileges, comments, locks, OIDs and dependency edges are keyed by relation id, so each has one implementation. A further kind needs
an `ObjectKind`, a `RelationDescriptor` record, a key word in the grammar's `objectKind`, and its `CREATE`. `ObjectBinder`, `DropBinder` and `ObjectWriter`
then drop, rename, move and comment it. All members of a schema share one name space; types and functions will need their own in `CatalogContents.Name`.

**Views keep their text.** Beside it are the search path of its creation and, for each relation, the ids and names of that time. The binder presents each
relation under those names. No schema change writes to a view.

**Printing rewrites the parse tree** (`QueryRenamer`). It replaces a reference only where the syntax alone shows what it denotes. Otherwise it restores
the old names by column aliases or a subquery.

## Alternatives

These were judged by reading, and not built.

| Option | Why not |
|---|---|
| Rewrite the text of dependent views at each rename | Renames of two tables under one view would conflict or deadlock, and dbt runs them in parallel. |
| Store the bound plan | It would freeze the optimizer's records, and need a printer for plans. |
| Always print a changed relation as a subquery | A subquery has no primary key, so a view with `GROUP BY t.id` could not be restored. |
| Put a schema id into `TableDescriptor` | Every prepare logs that record. A rename of a schema instead changes each member. |
| Create `public` by a log entry | Every empty catalog, also those of tests, would need it. It exists until it has a tombstone. |
| `REFRESH CONCURRENTLY` as a difference of rows | Readers take no locks, so new storage serves them as well, without a join. |
| Refresh materialized views on restore, as `pg_dump` does | Built first, then replaced: it lost the rows whose sources had changed since the last refresh. `restore` now uses `COPY` under a setting. |

## What failed

- `RandomRenameTest` found that a renamed column of `first.q` was printed as `q.p`, which is ambiguous beside `second.q`.
- `RandomMigrationTest` found that `LIKE ... INCLUDING ALL` lost comments.
- `DROP OWNED BY convoy` dropped `public`. In PostgreSQL that schema belongs to the database.
