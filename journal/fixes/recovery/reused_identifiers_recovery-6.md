# recovery-6, recovery-7: a new column or table showed the values of a lost one

Found by an independent tester (a model), after `accept-data-loss` of the metadata group.

**Cause.** A new era skipped only 10,000 table ids, and a column's stored ordinal came from the catalog, which had forgotten the lost column. Shards keep both.

**Fix.** Each era has its own range of table ids and of shard eras. Registration numbers have only 23 bits in a row id, so nodes pass on the highest one, and
the new era starts 10,000 above it. The catalog records the first id of the era, and `ADD COLUMN` rewrites any older table, once.
All this depends on a new component of `BeginTerm`; a larger constant would have changed the ids that a replay of an old log computes.

Rows that were written after a lost `DROP COLUMN` or `DROP NOT NULL` have NULL in a column that the restored catalog declares `NOT NULL`. After the loss,
the metadata leader searches each such column, and drops the constraints that do not hold. Until it has, plans still rely on them.

**Test.** `MetadataStateTest.reusesNoNumberOfALostEra`, `RecoveryScenarioTest.showsNoValuesOfALostColumnInANewOne`.

**Cost.** After a loss: that one rewrite per table, and one scan per `NOT NULL` column.
