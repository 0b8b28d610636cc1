# connector-3: a copy never ended if the source reloaded a small table

Found by independent test, connector-3. Release 0.3.0 has it too.

**Symptom.** A job truncated a table of one row every 2 s. The copy of another table took 8 s, and started again each time.

**Cause.** `TRUNCATE` hides the rows from an older snapshot, so the copy repeats. The tables were read in the order of their ids. A connection also kept each lock until its last range, so a table that was read early blocked that job instead.

**Fix.** The smallest heaps are read first, and before them those whose rewrite has ended an earlier attempt. A connection releases a heap's lock when it turns to the next. Locking all heaps at the snapshot would block the source for the whole copy.

A table that is always truncated between the snapshot and the first rows still repeats the copy.

**Test.** `SourceTransactionTest.continuesCopyAfterTruncate`, whose two cases failed first. The tester's script passes.

**Cost.** One more round trip for each heap; not measured.
