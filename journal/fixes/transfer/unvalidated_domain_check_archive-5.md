# archive-5: a `NOT VALID` check of a shared domain failed a logical `restore --table`

Found by independent test, archive-5.

**Symptom.** A row from before the check was refused.

**Cause.** `COPY` tests all checks of a domain.

**Fix.** The owner's `COPY` into a table that is marked as incomplete does not test the columns whose domain has such a check.

**Test.** `RestorableBackupTest.restoresARowThatFailsAnUnvalidatedCheckOfASharedDomain`.

**Cost.** It skips the other constraints of that domain too, which the rows of a backup satisfy. An owner can store invalid values in its own table that way.
