# closing-4: a new view over a function read the columns by their former names

Found by independent test, closing-4. A regression of the first fix of rename-1.

**Symptom.** A function with a quoted body returns `SETOF` a table, two of whose columns then swap their names. A query read the right one, and a new view the other.

**Cause.** Every stored caller kept the function's copy of the column names, even one that was created after the rename.

**Fix and cost.** See [rename-1](view_over_table_function_rename-1.md).

**Test.** `StoredTextTest.bindsTheColumnsOfAResultTableById`, which failed without the fix.
