# adapter-1: A backlog of TRUNCATEs took quadratic time

Found by independent test, adapter-1. A regression of the single commit of a backlog.

**Symptom.** A subscription with a partitioned table committed nothing for minutes after 3,000 reloads of another table, while other sessions changed the catalog.

**Cause.** Each `TRUNCATE` added schema changes to the subscriber's transaction, which repeats all of them whenever the committed catalog differs.

**Fix.** `ChangeApplier` buffers a truncation as it does rows, and runs it once before it writes them. One truncation remains for each full buffer.

**Test.** `SourceChangeTest.combinesTruncatesOfBacklog`, which failed first.

**Cost.** None known. Not measured.
