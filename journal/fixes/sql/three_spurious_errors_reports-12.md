# reports-12: Three valid statements failed

Found by independent test, reports-12.

**Symptom.** `ON CONFLICT (id, id)` raised 42701, and an `ALTER TABLE` that adds an identity and changes it 55000. An upsert that frees a key raised 21000.

**Cause.** The conflict target was checked like a column list, and an identity was searched only in the catalog.

**Fix.** The target may repeat a column, and `ColumnSequences` alters a sequence that it has created. The fix of batches-7 covers the upsert.

**Test.** `rare_values.slt`.

**Cost.** Not measured. No format changes.
