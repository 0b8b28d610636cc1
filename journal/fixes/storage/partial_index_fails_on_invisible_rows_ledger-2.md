# ledger-2: the build of a partial index failed on deleted or uncommitted rows

Found by independent test, ledger-2.

**Symptom.** `CREATE INDEX ... WHERE code::integer > 5` raised 22P02 for a value that had been deleted.

**Cause.** The search for frequent keys evaluates the predicate on the summaries of the shards, which also sample invisible rows. `ANALYZE` and a resharding use the same search.

**Fix.** A shard's sample is left out if the predicate fails on it. The build of a partial index samples the visible rows in a step of its own, and its copy raises the error of a visible row.

**Test.** `LoadedRowsTest.buildsAPartialIndexWhosePredicateFailsOnInvisibleRows`.

**Cost.** While such rows remain, `ANALYZE` may not spread a frequent key of that index.
