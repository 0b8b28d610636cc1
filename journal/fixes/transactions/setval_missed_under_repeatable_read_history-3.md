# history-3: a REPEATABLE READ transaction missed the setval of another node

Found by independent test, history-3.

**Symptom.** `nextval` returned one value twice.

**Cause.** A node learns of `setval` with the metadata, which a later statement of the administrator did not read.

**Fix.** The first `nextval` of a statement reads it, for [the comparison of both catalogs](../../decisions/catalog/one_catalog_for_a_statement.md).

**Test.** `LostLockTest.seesSetvalUnderAnOldSnapshot`.

**Cost.** At most one round trip for each statement.
