# batches-7: an upsert raised 21000 for a row whose conflict an earlier row had removed

Found by independent test, batches-7.

**Symptom.** `INSERT ... VALUES (4, 'a'), (5, 'a') ON CONFLICT (code) DO UPDATE SET code = NULL` failed. PostgreSQL inserts the second row.

**Cause.** All proposed rows were matched with the snapshot, and any second write of a key was refused.

**Fix.** If the action can change the conflict key, a first join and a window mark the proposed rows that follow the change. They match no row, and only a second of them raises 21000. A volatile action and row security still give 21000.

**Test.** `upsert_row_order.slt`.

**Cost.** One more join and a sort for such an upsert of several rows. Not measured.
