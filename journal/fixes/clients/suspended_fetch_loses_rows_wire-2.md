# wire-2: A suspended `FETCH` lost rows

Found by independent test, wire-2.

**Symptom.** After `CLOSE` or another `FETCH`, a portal that Execute had suspended ended early, without an error.

**Cause.** Its result was a lazy view of the cursor.

**Fix.** `CursorFetch` still reads on demand, so a large `FETCH ALL` streams. Before the cursor moves or is closed, it buffers its remaining rows, or skips them if its portal is closed. A cursor that ends in another way makes it raise 34000.

**Test.** `SuspendedFetchTest`.

**Cost.** `FETCH` copies each batch; not measured. The buffer counts as unread rows of a cursor, and may raise 53200.
