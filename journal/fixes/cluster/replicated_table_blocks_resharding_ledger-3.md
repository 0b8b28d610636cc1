# ledger-3: a replicated table of 14 MB failed a resharding to 64 shards

Found by independent test, ledger-3.

**Symptom.** On one node with `--memory 1g`, every attempt exceeded the limit for unfinished large writes. So did one `INSERT` of those rows into 64 shards.

**Cause.** A replicated table has one buffer, which could take the writer's whole share. Every shard then received a copy of it at once.

**Fix.** That buffer is limited to the share divided by the shard count, like the buffers of a sharded table.

**Test.** `ReplicatedLoadTest`.

**Cost.** With many shards, a large load of a replicated table writes smaller segments. Speed was not measured.
