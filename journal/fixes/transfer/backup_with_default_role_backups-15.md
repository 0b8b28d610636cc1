# backups-15: a backup under a default role omitted roles and privileges

Found by independent test, backups-15.

**Symptom.** A superuser with `ALTER ROLE ... SET role` got a backup without them, and exit status 0.

**Cause.** The fixed settings of `backup` and `restore` did not include `role`.

**Fix.** They set `role` to `none` first.

**Test.** `RestoredMeaningTest.backsUpTheRolesDespiteADefaultRole`.

**Cost.** None.
