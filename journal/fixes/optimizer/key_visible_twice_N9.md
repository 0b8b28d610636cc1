# N9: rewrites relied on a primary key that a REPEATABLE READ snapshot had twice

Found by independent test, N9.

**Symptom.** A transaction inserted a key that another had deleted since its snapshot. As in PostgreSQL it saw both rows, but `SELECT DISTINCT` on the key returned it twice.

**Cause.** The optimizer takes a primary key to be unique in every snapshot, and a lookup by key returned one of the two rows.

**Fix.** A snapshot names the tables into which its transaction has inserted, and which another has changed since. Their scans reach the optimizer without a primary key, so no rewrite can use it, and a local plan declines if it finds a key twice. Refusing the insert with 40001 would have needed a new rule on the shards, and differs from PostgreSQL. An `UPDATE` of both rows got 23505, because the gateway found the duplicate before a shard found the conflict. In such a table, a write of several rows now checks each batch before it writes it, and gets 40001 as in PostgreSQL.

**Test.** `ConcurrentKeyTest.reliesOnNoKeyThatTheSnapshotHasTwice`, `UpsertWaitTest.reportsAConflictForTheUpdateOfAKeyThatItSeesTwice`.

**Cost.** Under `REPEATABLE READ`, each statement after a write reads the metadata. If a written table has changed, its queries are planned anew, without that key, and its updates and deletes of several rows take one more round of replication for each batch. Not measured.
