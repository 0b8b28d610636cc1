# tally-1: concurrent reservations made a cyclic sequence repeat its values early

Found by independent test, tally-1. A regression of the fix of optimizer-3.

**Symptom.** Three nodes each took 3,000 values of a cycle of 9,999, and up to 2,409 were duplicates. A `smallint` sequence raised 2200H with a quarter of its values unused.

**Cause.** Reservations doubled, so a statement could reserve twice what it used. The rest cannot be given back once another node has reserved later values.

**Fix.** A reservation has a sixteenth of the statement's earlier ones, and at least 8 values. The node's block size no longer enlarges it beyond the limit of a block.
Reserving exactly the rows of a batch would lose nothing, but the evaluator does not pass that count.

**Test.** `SequenceRoundTripTest.returnsNoValueTwiceBesideReservationsOfOtherNodes`. The tester's script, which failed before, passes; the test was not run without the fix.

**Cost.** The bound rises from 380 to 1,660 requests for each sequence; 1,000 rows stay below 200. Concurrent large statements can still leave a sixteenth of their values unused.
