# page-1 to page-6: the status page and the query log misreport

Found by an independent tester (a model).

**Symptom.** Nodes that waited for a majority were shown as up (page-1). A batch's lock wait counted as execution (page-2). The coordinator's fragment
was no stage (page-3). Two of two replicas gave a warning (page-4). A cursor was logged twice (page-5). The `COMMIT` of a failed transaction was a
success (page-6).

**Cause.** The page took any answer for `up`, and assumed three replicas. The flush of a batch measured nothing, and only fragments below an exchange
had a timer. `DECLARE` and its query had a trace each.

**Fix.** `NodeStates` asks each node for its state. A shard is compared with its own replica count. The statement that flushes a batch gets its lock
wait. The root fragment is a stage. A cursor has one trace, and its idle session is `idle in transaction`, as in PostgreSQL; its query runs only
during a `FETCH`, which is listed. A `COMMIT` that rolls back is logged with 25P02.

Unchanged: every statement of a failed batch is logged with the batch's error, because none of them was stored.

**Test.** `StatusPageTest`. Its test without a metadata group expected the faulty `up`, and now expects `recovering`.

**Cost.** One more request per node and page load.
