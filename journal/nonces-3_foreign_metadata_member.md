# nonces-3: one wrong metadata directory made all data nodes delete their replicas

Found by an independent tester (a model). At an upgrade from 0.1.0, one of three metadata nodes started on the directory of a one-node cluster that had used its address.
The data nodes joined that cluster, and deleted every copy of every shard.

**Cause.** A data node has no [registration nonces](upgrades-6_foreign_first_release_directory.md), so it adopted the first cluster id from a peer with its shard count and one common address.
The one-node group elected itself first. Its topology placed no shard on the data nodes, and its shard leaders confirmed that they were no voters.

**Fix.** A node opens and deletes shards only after it has registered, which needs the cluster id. `Witness` has three more rules for adopting one:

- The cluster must list, or have retired, every node of the directory's topology. A node therefore cannot join as a new one with old replicas.
- At least half of the metadata members in the directory's topology must report the id. Retired ones do not count, or a node that starts after their replacement would wait forever.
- A node with an id or nonces takes no topology with unknown nodes from a sender that has neither. Otherwise the foreign member would pass the first rule with the data nodes' own topology.

The test also showed that a greeting with another cluster id was refused only after its nonces had been adopted. The ids are now compared first.

A check in `LocalReplicas` alone was not built: a node that has joined the wrong cluster receives its shards in the next rebalance, which overwrites the replicas that the check kept.

**Open.** The id of a foreign directory is adopted if such directories are on half of the metadata members, as with a single member, and their cluster had all the same node ids.

**Test.** `ForeignMemberTest`. Three tests in which one member's greeting identified a data node now send a second member's greeting too.

**Cost.** At its first start after 0.1.0, a data node waits for the second of three members.
