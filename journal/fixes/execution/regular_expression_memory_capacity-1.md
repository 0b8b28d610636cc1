# capacity-1: regular expressions on wide values exhausted the heap

Found by independent test, capacity-1.

**Symptom.** 16 concurrent calls of `regexp_match(v, '^(.)*$')` on a value of 9 MB ended a node of 1 GB. Eight nested groups caused an `OutOfMemoryError` too.

**Cause.** The search kept about 90 bytes for each repetition of a group, and a set of offsets for each group and lookahead, without a reservation. The texts of the groups, and the copies
that `\&` makes in a replacement, were reserved only after they were built. The encoded copy of the value was not reserved.

**Fix.** All of these are reserved first. A repetition that has no other length is not kept. The rows of a set-returning function share one reservation: each had its own until the query ended,
so `regexp_split_to_table` on many wide rows could raise a spurious 53200.

**Test.** `LargeValueTest`: `reservesTheStateOfARegularExpressionSearch`, `reservesTheCopiesOfAMatchBeforeItAllocatesThem`, `reservesOnceForAllRowsOfASetFunction`, `keepsNoStateForRepetitionsOfOneLength`.

**Cost.** One small object for each search with groups or lookaheads; not measured. The offsets of lookaheads, a bit for each byte of the value, are reserved only during the search that computes them.
