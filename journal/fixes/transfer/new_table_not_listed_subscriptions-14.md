# subscriptions-14: a new table of a publication was not listed as ignored

Found by independent test, subscriptions-14.

**Symptom.** With `FOR ALL TABLES`, `ignored_tables` stayed empty until another change.

**Cause.** The fingerprint covered only the followed tables.

**Fix.** It covers all permanent tables, if a publication has all tables or a schema.

**Test.** `SourceChangeTest.listsNewTableAsIgnored`.

**Cost.** A scan of `pg_class` before each commit. Not measured.
