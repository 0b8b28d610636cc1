# Schema changes altered or broke existing views

Ids: transactions-8, clients-12, leads-16, suspicions-9, operator-6 (cases b and d). Found by independent testers (models).

## How it showed

- `ADD COLUMN` shifted the column aliases of a join in a view, which then returned the new column.
- `CREATE OR REPLACE VIEW` changed a column's type, and with it the values of other views, or made them and the backup's restore fail.
- One view that did not bind failed `pg_attribute` and `information_schema.columns` for all tables. A temporary table with the name of a view's table did too.
- `DROP OWNED ... CASCADE` left a view of a missing table. `backup` ran into a cycle of dependencies that no longer existed.

## Cause

A view is text. Regular expressions guessed whether a new column affects it, and a replacement compared only names. The stored dependencies were transitive,
so a replacement made those of the views above it stale, and `DROP OWNED` relied on them instead of following the chain.

## Fix

`StoredViews` answers these questions by binding. `ADD COLUMN` binds each dependent view with the new column, and is refused if the view fails, or if any
name, `*`, whole-row reference, `USING` list or join alias denotes that column. A replacement must keep the types, as in PostgreSQL, and every dependent view must still bind.
New views store only the relations that they name; for older ones these are derived by binding. An invalid view has no columns in the catalog, and fails only itself.

`restore` prints an invalid view and its privileges as `left out:` instead of failing, so the backup of such a database, from any release, restores its tables
(`InvalidViewRestoreTest`). The definition of a view that omits an added column gets a select list, or a restore would expose that column again.

The first version compared type modifiers exactly. An independent tester (a model) found that it refused `ROLLUP` and `WITH RECURSIVE`, through which the binder loses
modifiers (access-3). Now two modifiers must both be known to differ.

Comparing the plans before and after the change was rejected without building it: an added column shifts column ids and adds projections, so equal meanings give unequal plans.

## Tests

`ViewMeaningTest`, and `StoredViewsTest` for the views of earlier releases. `RandomViewTest` applies random changes below random views; it finds
transactions-8 on the old code, and found nothing in 250 histories on the new.

## Cost

`ADD COLUMN` and `CREATE OR REPLACE VIEW` bind every dependent view. A replacement that changes a type now fails with 42P16: drop the view first.
A multiplication or the word `table` in a view no longer blocks `ADD COLUMN`.
