# connector-6: A subscription retried a row that cannot fit in the heap

Found by independent test, connector-6. Fixed in part.

**Symptom.** After a `bytea` of 150 MB on the source, a node of 1 GB ran out of heap at each attempt. The state stayed `streaming`, and no message named the table.

**Cause.** The text of the row was copied several times before the row limit was tested, and 53200 is retried.

**Fix.** A row with more text than a quarter of the heap is not decoded. The subscription fails with 54000 and the table's name, unless it ignores that table.

**Open.** pgjdbc allocates a whole message before Convoy sees its size. If that allocation fails, it cannot be told from a temporary shortage,
so it is still retried. `last_error` then names the likely cause and the remedies,
but some attempts report only that the source has ended the connection; that cause is not known.

**Test.** `ChangeStreamTest.decodesNoRowBeyondTheSizeLimit`, which needs the new parameter and so did not fail first; the reproduction passes.
`KnownSubscriptionIssueTest.failsAtAChangeThatExceedsTheHeap` shows the open part.

**Cost.** On a node of 1 GB, a row within the limit of 64 MiB is refused if escapes make its text exceed 192 MiB. Speed not measured.
