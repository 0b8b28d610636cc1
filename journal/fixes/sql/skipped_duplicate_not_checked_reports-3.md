# reports-3: DO NOTHING dropped an invalid row that repeated a unique key of its statement

Found by independent test, reports-3.

**Symptom.** The statement committed, where PostgreSQL raises 23514 or 23502.

**Cause.** The plan marked the row as written so that it would raise its error, but the executor removed it as a repeated key first.

**Fix.** The executor checks the rows before it removes repeated keys.

**Test.** `upsert_row_order.slt`.

**Cost.** The checks run twice for such rows. Not measured.
