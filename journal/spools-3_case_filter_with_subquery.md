# A `CASE` with a subquery in `WHERE` does not guard a returned item

Found by an independent tester (a model).

**Symptom.** `SELECT rate FROM rates WHERE CASE WHEN weight > 0 AND rate > 3 THEN (SELECT ...) END > 0` raises 22012 for a view with `cost / weight AS
rate`. 1ab9eb4e answers it.

**Cause.** The fix of bounds-1 keeps the subquery's guard, which reads the item and so holds it below the filter.

**Fix.** Open, and none was tried. The fix of bounds-1 stays, because it covers more forms of query.

**Test.** `known-issues/spools-3_case_filter_with_subquery.slt`.

**Cost.** None.
