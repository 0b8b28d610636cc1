# A rolled-back DROP hid the rows of an attached partition

Found by `RandomSubscriptionTest`, with seed 205.

**Symptom.** One transaction created, filled and attached a table. The subscription lacked its rows for good.

**Cause.** Equal values of `cmin` in `pg_attribute` told a created partition from an attached table. A `DROP TABLE` gives all these rows one `cmin`, even if it is rolled back.

**Fix.** `cmin` counts only in rows whose `xmax` is 0. By reading, a freeze of those rows after the rollback, and before the next catalog read, would still hide the attach.

**Test.** `SourceChangeTest.copiesAttachedPartitionAfterRolledBackDrop`.

**Cost.** A new partition whose drop was rolled back copies its table.
