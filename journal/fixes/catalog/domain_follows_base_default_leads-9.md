# leads-9: a domain over a domain followed later changes of its base's default

Found by independent test, leads-9.

**Symptom.** An insert stored another value than in PostgreSQL.

**Cause.** The default was searched along the chain at each use.

**Fix.** `CREATE DOMAIN` copies it, and stores `NULL` for none, as does `DROP DEFAULT`. The search remains for stored domains without a default, which so keep their meaning.

**Test.** `DefinitionMeaningTest.copiesTheDefaultOfABaseDomain`.

**Cost.** The catalogs show the default `NULL` where PostgreSQL shows none.
