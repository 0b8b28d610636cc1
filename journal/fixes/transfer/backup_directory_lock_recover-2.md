# recover-2: a stalled `backup` corrupted the backup that `--resume` had finished

Found by an independent tester (a model). `--resume` succeeded while the first process was paused. That process then continued, and `restore` failed with "Corrupt GZIP trailer".

**Cause.** Both wrote the same temporary file of a part, which the second one renamed into place.

**Fix.** `backup` holds a file lock in its directory, and a second process is refused. A temporary name for each process would not do: the first would still replace a
finished part by one whose rows have another order, and so another checksum.

**Test.** `BackupLockTest`.

**Cost.** The directory needs a file system with locks. A stalled process must be ended before `--resume`.
