# migrations-8: a REPEATABLE READ upsert discarded its row because of a dropped unique key

Found by independent test, migrations-8.

**Symptom.** `ON CONFLICT DO NOTHING` inserted nothing. A renamed label and `SET GENERATED ALWAYS` were missed too.

**Cause.** The comparison ran only at the first lock, and did not cover indexes or sequences.

**Fix.** Each write runs [the comparison of both catalogs](../../decisions/catalog/one_catalog_for_a_statement.md), which includes the unique indexes of its target.

**Test.** `SnapshotCatalogTest.refusesAnOutdatedChange` and `refusesARenamedLabelAfterAnEarlierWrite`.

**Cost.** See the decision.
