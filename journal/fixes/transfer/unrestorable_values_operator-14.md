# operator-14 (a, b), K61: values that a backup could not restore

**Found by** an independent tester (a model). A row of 17 MiB of line feeds, the most negative intervals, and the last instant in a backup
from east of UTC were refused by `restore`.

**Cause.** A row of `COPY` had half the limit of a stored row, and its escapes take up to four times the size. The interval parser negated a
count after checking its range. The backup used the client's zone.

**Fix.** A row of `COPY` may have 257 MiB. Chunks over 4 MiB grow by a quarter and are parsed one at a time, so they reserve their size and
two copies of the values instead of eight times their size. `MemoryRetry` repeats a part alone after 53200. Counts are parsed with their
sign, and backups use UTC. Backing up four tables of 62 MiB rows on a node of 1 GB also exhausted the heap within a message, which was then
sent in part, and `backup` hung; such a message is now discarded.

**Test.** In `BackupFidelityTest`, `restoresRowsWhoseTextIsLongerThanTheyAre`, `restoresTheMostNegativeIntervals` and
`takesABackupOfTheLastInstantInAnyZone`; `PartialMessageTest`. By hand, four tables with two rows of 62 MiB each were restored on one and on
three nodes of 2 GB, and as plain text on one of 1 GB.

**Cost.** An unterminated CSV quote is noticed only after 257 MiB, or at the node's memory limit. With 62 MiB of line feeds in each row, a
node of 1 GB refused one of the four parts with 53200.

**Rejected.** Reserving two chunks and three copies of the values: a node of 1 GB then stored rows that it could not restore.
