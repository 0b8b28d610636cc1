# decoder-3: a view made a subscription fail when `text` became `varchar`

Found by independent test, decoder-3.

**Symptom.** After `ALTER TABLE t ALTER v TYPE varchar(50)` on the source, the subscription failed because a local view used the column. A regression of the fix of conduit-8.

**Cause.** `TableDefinitions.alterTable` followed every narrowing, also between string types, where the wider type gives the same results.

**Fix.** A local `text` or `varchar` that can hold the new type stays, unless the collation changes too.

**Test.** `SourceChangeTest.keepsWiderStringTypeOfViewColumn`.

**Cost.** The catalog and `pg_typeof` show the wider type, as in 0.3.0.
