# runbook-13: a restore widened access through an owner

Found by independent test, runbook-13, and a lead of the same tester.

**Symptom.** `restore --table` bound a policy to an equal function that another role had created, and could then replace.
After the backup of a role with `BYPASSRLS`, a restored view showed the rows that its owner's policy had hid. Both had exit status 0.

**Cause.** The reuse of an object compared only its definition. Only a superuser's backup had owners, so the view belonged to the restoring role.

**Fix.** A reused function, enum or domain must belong to a superuser, to the restoring role, or to its owner in the backup; otherwise the restore fails with 42501 before it creates anything.
The backup of another role now has the owner of each view that reads a table whose policies bind that owner. The restore creates such a view only together with its owner, and otherwise leaves it out (status 3).
A materialized view keeps its rows, and a missing owner is reported. An earlier backup has no evidence of the owner, so it restores as before.

**Test.** `RestorableBackupTest.reusesNoObjectOfAnUntrustedOwner` and `keepsThePoliciesBelowAViewInTheBackupOfAnotherRole`.

**Cost.** A changed owner, or another role's overload, now needs a step before `restore --table`. The owner of a restored view needs its privileges again. One or two more catalog queries; not measured.
