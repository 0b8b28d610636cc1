# An upgrade broke views with `*` on a system table

Id: operator-15. Found by an independent tester (a model).

**How it showed.** After `CREATE VIEW logins AS SELECT * FROM pg_roles` in 0.1.0 and an upgrade, the view, `information_schema.columns`, `import` and the restore of the old backup failed.

**Cause.** A view is text with a positional list of names. `pg_roles` had lost `rolcanwrite` and reordered its columns; `pg_class` and `pg_type` had gained some in the middle.

**Fix.** If a view returns columns of a `*` on a system relation, and each name in its list is that of a result column, the list selects by name. A backup's
`CREATE VIEW` follows the same rule. `pg_roles` has `rolcanwrite` again, as its last column. An invalid view no longer fails the catalog (see `view_meaning_transactions-8.md`).

**Tests.** `ViewMeaningTest.restoresAViewOfAllColumnsOfAnEarlierReleasesSystemTable`, and `StoredViewsTest` for views that only earlier releases could store.

**Cost.** Unlike in PostgreSQL, a column list cannot permute the names of such a `*`. Columns of system relations must never be removed or renamed.
