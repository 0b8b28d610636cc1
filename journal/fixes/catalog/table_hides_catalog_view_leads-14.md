# A user's table replaced a catalog view

Id: leads-14. Found by an independent tester (a model).

**How it showed.** After `CREATE TABLE pg_user` in `public`, every role's `SELECT * FROM pg_user`, and existing views that read it, returned that table's rows.

**Cause.** The binder searched all schemas for a table before it searched any for a view.

**Fix.** `BindingContext` takes the first schema that has a relation of either kind, for every statement.

**Test.** `ViewMeaningTest.prefersACatalogViewToATableOfItsName`.

**Cost.** As in PostgreSQL, a table with the name of a catalog view must be written as `public.pg_user`, also in views.
