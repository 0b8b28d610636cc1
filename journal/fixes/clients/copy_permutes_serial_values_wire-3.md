# wire-3: COPY gave serial values out of input order

Found by independent test, wire-3.

**Symptom.** `ORDER BY id` misplaced 477,296 of 500,000 rows of one `COPY`.

**Cause.** The chunks of a text or CSV input were parsed in parallel, and each task evaluated the defaults of its rows.

**Fix.** If a default uses a sequence, a chunk starts once the one before has ended. The next chunk is still received, and the rows are still encoded, in parallel.

**Test.** `LoadedRowsTest.numbersCopiedRowsInInputOrder`.

**Cost.** Such a `COPY` parses on one core. Not measured.
