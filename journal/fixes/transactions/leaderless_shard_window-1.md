# window-1: a shard without a leader blocked the large writes to all others

Found by a model that followed up a lead. It was shown in a unit test, not with processes.

**Cause.** A large entry held its share of the gateway's window of 16 MiB while it searched for a leader, for up to 60 s. The test also showed that the cancellation of 5,000 queued chunks never
finished. Each failure admitted the next entry on the same stack.

**Fix.** An entry holds the gateway's window only during one attempt, and is encoded once the leader has reserved room. A second window for each shard limits how many entries search at once.
Admissions are announced from a queue.

One window per shard alone was rejected: the encoded entries of many shards could exhaust the heap.

**Test.** `LeaderlessShardTest`.

**Cost.** A repeated entry queues again behind the others, and a repeated chunk is encoded again.
