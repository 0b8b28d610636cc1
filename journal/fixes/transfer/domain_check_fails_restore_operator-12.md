# operator-12: a stored value that failed its domain's check failed a logical restore

Found by independent test, operator-12.

**Symptom.** A check on `now()` or on a setting made the backup unusable.

**Cause.** The validated checks of a domain preceded the rows.

**Fix.** They follow the rows. One that fails is added as `NOT VALID`, and reported. One that calls an invalid function still precedes them, since a load skips it.

**Test.** `RestorableBackupTest.keepsADomainCheckThatAStoredValueFails`.

**Cost.** One more scan for each check; not measured.
