# runbook-5: imported views bypassed row security if the dump had `SET SESSION AUTHORIZATION`

Found by independent test, runbook-5.

**Symptom.** They showed rows that their owners could not see.

**Cause.** Only `OWNER TO` named an owner.

**Fix.** The role of the session owns what it creates. A dump with `--no-owner` has no owners to check, as in PostgreSQL.

**Test.** `ImportedMeaningTest.readsTheOwnersOfViewsFromTheSessionAuthorization`.

**Cost.** None.
