# closing-4: a new view over a function reads the columns by their former names

Open. Found by independent test, closing-4.

**Symptom.** A function with a quoted body returns `SETOF` a table, two of whose columns then swap their names. A query reads the right one, and a new view the other.

**Cause** (read). Since the fix of rename-1, every stored caller keeps the function's stored column names, even one that is created after the rename.

**Fix.** None was tried.

**Test.** `known-issues/closing-4_view_after_swapped_columns.slt`.
