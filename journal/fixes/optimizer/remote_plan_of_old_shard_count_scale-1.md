# scale-1: after a resharding, a remote plan read the wrong shard

Found by independent test, scale-1.

**Symptom.** On each data node, the first join by one shard key returned no rows.

**Cause.** The request had the shard count of the node's previous statement, and the coordinator checked only the definitions.

**Fix.** The coordinator [compares the two bindings](../../decisions/optimizer/checking_remote_plans.md), and the shard count is part of the digest.

**Test.** `RemotePlanningTest.discardsAPlanForAnotherShardCountOrBinding`.

**Cost.** A data node of a large cluster binds each query itself, while it waits for the plan. Not measured on 32 nodes.
