# An added column's default was copied into every recent row

Bugs recovery-3 and stress-6, found by an independent tester (a model).

**Symptom.** `ADD COLUMN` with a default of 4,000 bytes, beside 300,000 or more rows of small inserts, exhausted the heap of every replica, at
every start.

**Cause.** The first commit with the new column copied the default into each recent row, in the apply thread. Scans, checkpoints, flushes and
later inserts without the column made the same copy.

**Fix.** An added column of the recent rows stores its initial value once, and only the rows with another value. Scans and statistics
expand 2,048 rows at a time. A checkpoint omits the trailing initial values of a row, with an appended component of its `Rows` entry.
A flush takes rows in log order up to 16 MB of decoded values, and leaves the others to the next flush.

A row is sparse by its value, not by the definition that it was written with. Otherwise a replica that loaded an older checkpoint, which
has all values, would differ from one that replayed the log. One output segment for each row width was considered and dropped: a job has one
segment id, and taking more would shift the ids that older logs name.

**Test.** `LongDefaultTest`.

**Cost.** One comparison for each inserted value of an added column, and a binary search for each such value that is read from the recent rows.
A shard flushes at most 16 MB of one table a second.
