# operator-9: after one backup on a clock that was ahead, `--to-time` restored an older backup

Found by independent test, operator-9.

**Symptom.** All backups of the next day had the false time.

**Cause.** A backup's time was at least that of the previous one.

**Fix.** That holds only for a lead of up to a minute. A greater one is taken for an error of the earlier clock.

**Test.** `BackupSeriesTest.ignoresTheTimeOfABackupOnAWrongClock`.

**Cost.** A backup on a clock that is more than a minute behind now has that time.

## `--keep` on a clock that is ahead

**Symptom.** One run with a lead of 6 days deleted 96 of 120 hourly backups under `--keep 7d`; with a lead of a year, all but the latest. A backup with a future time also stopped all pruning after it.

**Cause.** The age of a backup was the difference of two clocks.

**Fix.** `BackupAges` adds up the pauses between the backups. One above 10 minutes and above four times the third longest counts as the third longest. No backup counts as later than its successor.

**Rejected.** The time of the store, which for a local directory is the same clock. The time of the previous backup, which delays the loss by only one run.

**Test.** `RepositoryTest.prunesNothingEarlyOnAClockThatIsAhead` and `prunesTheBackupsBeforeAJumpOfTheClockOnceTheyExpire`.

**Cost.** A real pause looks like a jump, so the backups before it stay longer, and pruning says so. It reads every descriptor of up to 100 backups, and of more if over two may expire; not measured.
A lead of up to three pauses, or of 10 minutes, still expires backups that much earlier.
