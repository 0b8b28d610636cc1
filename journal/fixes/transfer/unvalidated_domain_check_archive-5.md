# archive-5: a `NOT VALID` check of a shared domain failed a logical `restore --table`

Found by independent test, archive-5.

**Symptom.** A row from before the check was refused.

**Cause.** `COPY` tests all checks of a domain.

**Fix.** The owner's `COPY` into a table that is marked as incomplete does not test the columns whose domain has such a check, if the role also owns that domain and its bases.
The first version lacked that condition, so any role could store values that violate another role's domain. A review found that.

**Test.** `RestorableBackupTest.restoresARowThatFailsAnUnvalidatedCheckOfASharedDomain`, and `SessionPrivilegeTest.restoresNoValueThatViolatesTheDomainOfAnotherRole`.

**Cost.** It skips the other constraints of that domain too, which the rows of a backup satisfy. A role that does not own the domain still gets 23514.
