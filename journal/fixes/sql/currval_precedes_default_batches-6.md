# batches-6: A single-row `INSERT` evaluated `currval` before the default of an earlier column

Found by independent test, batches-6.

**Symptom.** It stored the previous row's id.

**Cause.** The listed values were a node below the projection of the defaults.

**Fix.** One row that calls a sequence is a single projection, in the order of the table's columns. The calls of `INSERT ... SELECT` get a projection below the defaults.

**Test.** `sequence_call_order.slt`.

**Cost.** Not measured. No format changes.
