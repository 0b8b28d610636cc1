# connector-6: A subscription retried a row that cannot fit in the heap

Found by independent test, connector-6.

**Symptom.** After a `bytea` of 150 MB on the source, a node of 1 GB ran out of heap at each attempt. The state stayed `streaming`, and no message named the table.

**Cause.** The text of the row was copied several times before the row limit was tested, and 53200 is retried.

**Fix.** A row with more text than a quarter of the heap is not decoded. The subscription fails with 54000 and the table's name, unless it ignores that table.

pgjdbc allocates a whole message before Convoy sees its size. If that fails, `OversizedRows` lets the source measure the changes of that transaction with `pg_logical_slot_peek_binary_changes`.
One above the limit fails the subscription, also in an ignored table, since the driver cannot skip it. Any other shortage is still retried.
Some attempts reported only that the source had ended the connection, because the check of the slot ran before the reader's failure was seen; that failure now takes precedence.

**Test.** `ChangeStreamTest.decodesNoRowBeyondTheSizeLimit`, which needs the new parameter and so did not fail first, and `OversizedRowTest`, whose streamed case was an expected failure before.

**Cost.** On a node of 1 GB, a row within the limit of 64 MiB is refused if escapes make its text exceed 192 MiB. After a failed allocation, the source decodes its unconfirmed log up to that transaction once more. Speed not measured.
