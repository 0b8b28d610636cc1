# runbook-1: a restore bound a built-in call to a user's later overload

Found by independent test, runbook-1.

**Symptom.** A role that had created `lower(varchar)` then passed a restored policy.

**Cause.** A backup qualifies only the names that are overloaded at its time, and the restore searched `public`.

**Fix.** `CallQualifier` adds `pg_catalog` to each call without a schema whose name a function of the cluster has, except in quoted bodies. If another session creates such a function meanwhile, the restore fails and can be repeated.

**Test.** `RestorableBackupTest.bindsNoBuiltInCallToALaterOverload`.

**Cost.** A few catalog queries.
