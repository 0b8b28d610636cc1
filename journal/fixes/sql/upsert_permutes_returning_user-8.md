# user-8: a multi-row upsert permuted the rows of RETURNING

Found by independent test, user-8.

**Symptom.** Django's `bulk_create(update_conflicts=True)` gave objects the ids of other rows.

**Cause.** The proposed rows are joined with the table, and nothing restored their order.

**Fix.** With `RETURNING`, the rows are sorted by their position in `VALUES`, by the `ORDER BY` of the source, or by a row number if the source reads no table. A local plan keeps that order, and omits the sort.

**Test.** `upsert_row_order.slt`.

**Cost.** A sort of the returned rows. An upsert with `RETURNING` whose source has `ORDER BY` has no local plan. Not measured.
