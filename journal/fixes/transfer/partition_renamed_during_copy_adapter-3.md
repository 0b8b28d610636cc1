# adapter-3: The rename of a partition during a copy failed the subscription

Found by independent test, adapter-3.

**Symptom.** The subscription failed with `relation "public.events_11" does not exist`.

**Cause.** The copy reads each heap by the name that it had at the start. 42P01 counted as permanent unless the table's definition had changed, and that has no names of partitions.

**Fix.** A 42P01 at the lock of a heap becomes 40001, which repeats the copy.

**Test.** `SourceTransactionTest.repeatsCopyIfPartitionIsRenamed`, which failed first.

**Cost.** The copy starts again. Not measured.
