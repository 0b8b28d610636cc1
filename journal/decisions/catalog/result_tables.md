# The columns of a function that returns a table's rows

A quoted body reads the current columns of its table, but the text of a view that calls the function has the names of its creation (conduit-3, rename-1, closing-4).

| Option | Result |
|---|---|
| The function keeps a copy of the columns, as in release 0.3.0 | A replaced column is mislabeled. |
| Each call takes the current columns by name | A rename changes what a view reads. |
| Stored callers keep the copy while the types are equal | Tried. A new view read the old names, and an added column captured names. |
| A caller's text gets a list of column aliases | Not built. Positions change when a column is dropped. |
| A caller stores a reference to the table, under the id of the function | Chosen. Binding, dependencies and printing are those of a table in `FROM`. |

`CREATE OR REPLACE` of a function with dependents keeps its stored result, so no caller without such a reference ever sees other columns.
If the table is dropped while the function remains, which PostgreSQL refuses, the table's stored name applies, provided that the body contains it.
