# design-7: the JSON of a whole row in a view omitted added columns and kept old names

Found by independent test, design-7.

**Symptom.** `to_jsonb(d)` differed from the same query outside the view.

**Cause.** It used the names of the view's text.

**Fix.** It uses the values of the whole row, and the current names of the table or view. Column aliases therefore no longer count, as in PostgreSQL. The added columns of a whole row are now also checked against column privileges. Marking them as used was tried first, and made the view depend on them.

**Test.** `StoredTextTest.convertsTheCurrentColumnsOfAWholeRow` and `requiresThePrivilegeOnAnAddedColumnOfAWholeRow`.

**Cost.** None.
