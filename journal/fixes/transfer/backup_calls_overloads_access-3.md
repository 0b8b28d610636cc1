# access-3: `backup` called another role's functions as the superuser

Found by independent test, access-3.

**Symptom.** They were overloads of `format_type` and `date_trunc`.

**Cause.** Its queries named no schema.

**Fix.** Each call names `pg_catalog`.

**Test.** `RestorableBackupTest.callsNoOverloadInABackup`.

**Cost.** None.
