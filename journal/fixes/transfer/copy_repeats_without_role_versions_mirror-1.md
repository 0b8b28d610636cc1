# mirror-1: A copy never ended beside TRUNCATE if the user cannot read pg_authid

Found by independent test, mirror-1. A regression of the fix of wire-13.

**Symptom.** Two tables had a `regrole` column, and the source truncated the smaller one once a second. The copy started again without end.

**Cause.** For such a user, all ranges with names were read again after the last of them was loaded. The small table had a new file by then.

**Fix.** A range that names a role without a readable version is verified directly after its load, while its heap is still locked. The later pass again runs only after a referenced object has got a new version.
If that happens during each attempt, a truncated table still repeats the copy, as since interval-2.

**Test.** `SourceTransactionTest.continuesCopyAfterTruncateWithoutAccessToRoleVersions`, which failed first.

**Cost.** For such a user, one more catalog read for each range with names, and the source's DDL waits for both reads of its table. Not measured.
