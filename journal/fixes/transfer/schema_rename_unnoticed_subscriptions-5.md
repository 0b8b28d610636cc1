# subscriptions-5: ALTER SCHEMA ... RENAME went unnoticed

Found by independent test, subscriptions-5.

**Symptom.** After two schemas had exchanged their names, a name showed the other table's rows.

**Cause.** The fingerprint omitted `pg_namespace`.

**Fix.** It now covers `pg_namespace`, `pg_constraint` and the columns' types. It still lists catalogs: the full read waits for table locks on PostgreSQL 18, so it cannot run before each commit.

**Test.** `SourceChangeTest.followsChange`, "the schema is renamed".

**Cost.** A longer query before each commit. Not measured.
