# batches-12: a join with a replicated table aborted the transaction after a small write

Found by independent test, batches-12.

**Symptom.** Within 200 ms of a small write, a query that joined one key with a replicated table raised 40001 in 15 to 60% of the transactions.

**Cause.** The query waited for the pipelined prepares only on the shards of its sharded tables, and read the replicated table on another one.

**Fix.** Only a plan with a single scan, of a sharded table, limits the wait to its shards. That also covers the shards that a new plan of a running query chooses.

**Test.** `RetriedWriteTest.joinsAReplicatedTableAfterAPipelinedWrite`.

**Cost.** A join after a pipelined write waits for one round of replication, which the commit would otherwise wait for. Not measured.
