# operator-9: after one backup on a clock that was ahead, `--to-time` restored an older backup

Found by independent test, operator-9.

**Symptom.** All backups of the next day had the false time.

**Cause.** A backup's time was at least that of the previous one.

**Fix.** That holds only for a lead of up to a minute. A greater one is taken for an error of the earlier clock.

**Test.** `BackupSeriesTest.ignoresTheTimeOfABackupOnAWrongClock`.

**Cost.** A backup on a clock that is more than a minute behind now has that time. `--keep` still trusts the clock.
