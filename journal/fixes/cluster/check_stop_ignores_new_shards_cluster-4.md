# cluster-4: the cluster switched to a shard without a majority

Found by independent test, cluster-4.

**Symptom.** `is_safe_to_stop` let two nodes stop that held only shards of the target map. The resharding finished, and writes gave 57P03.

**Cause.** The status listed only the current shards, and a run checked the new groups only at its start.

**Fix.** The node that asks for the status adds the target and retired shards of its topology, for nodes, zones and metrics alike. Each new group must commit an entry before every round in which commits are not delayed. A node is still `up` while only such replicas recover: otherwise the start of a resharding would make all nodes unhealthy.

**Test.** `ReshardingFaultTest.countsTheTargetShardsAndSwitchesOnlyWithTheirMajorities`.

**Cost.** One empty entry for each new group and round. A group that loses its majority in the last seconds before the switch is not noticed.
