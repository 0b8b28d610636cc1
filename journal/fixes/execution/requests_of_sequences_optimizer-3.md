# optimizer-3: sequence functions made a request for each row

Found by independent test, optimizer-3.

**Symptom.** `nextval` of a sequence with `MAXVALUE 999 CYCLE` made 9,623 requests for 3,000 rows, and `round_trip_count` reported 6. `setval` did the same.

**Cause.** A block held at most 1/1,024 of the remaining values, each `setval` was a log entry, and the counters saw only the query's own messages.

**Fix.** [`SequenceRequests`](../../decisions/catalog/bounded_sequence_requests.md) bounds and counts the requests of a statement for each sequence.
Its test showed a wrong answer too: `setval('s', nextval('s') + 1)` made all calls of `nextval` for a batch before the first `setval`. Like `currval` there, that now raises `0A000`.
That check [now runs with the statement](../catalog/single_setval_of_nextval_refused_tally-2.md), and so covers a sequence that is no literal (optimizer-3b).

**Test.** `SequenceRoundTripTest`; `SequenceCountersTest`.

**Cost.** Two new log entries, from cluster version 5 on. Below that, `nextval` of a small sequence still makes a request for each row. Times were not measured.
