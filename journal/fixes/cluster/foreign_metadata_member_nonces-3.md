# nonces-3: one wrong metadata directory made all data nodes delete their replicas

Found by an independent tester (a model). At an upgrade from 0.1.0, one of three metadata nodes started on the directory of a one-node cluster that had used its address.
The data nodes joined that cluster, and deleted every copy of every shard.

**Cause.** A data node has no [registration nonces](foreign_first_release_directory_upgrades-6.md), so it adopted the first cluster id from a peer with its shard count and one common address.
The one-node group elected itself first. Its topology placed no shard on the data nodes, and its shard leaders confirmed that they were no voters.

**Fix.** A node opens and deletes shards only after it has registered, which needs the cluster id. `Witness` has three more rules for adopting one:

- The cluster must list, or have retired, every node of the directory's topology. A node therefore cannot join as a new one with old replicas.
- The sender [has reached a metadata leader](replaced_metadata_members_acks-1.md), or at least half of the metadata members in the directory's topology report the id.
- A node with an id or nonces takes no topology with unknown nodes from a sender that has neither. Otherwise the foreign member would pass the first rule with the data nodes' own topology.

The test also showed that a greeting with another cluster id was refused only after its nonces had been adopted. The ids are now compared first.

A check in `LocalReplicas` alone was not built: a node that has joined the wrong cluster receives its shards in the next rebalance, which overwrites the replicas that the check kept.

**Open.** The id is still adopted if the foreign directories can elect a leader or are on half of the metadata members, as with a single member. Their cluster must have the same shard count,
a common address, and either all the same node ids or [a metadata recovery in its past](nodes_lost_with_metadata_acks-3.md). A 0.1.0 data node stores nothing else that `Witness` can compare.
`KnownDirectoryIssueTest.adoptsTheIdOfAForeignClusterThatHasALeader` shows it.
Stricter rules were tried: always waiting for half of the members ([acks-1](replaced_metadata_members_acks-1.md)), and always comparing the node ids. Each kept a cluster's own data nodes from rejoining.

A running node can also take the foreign id into its `Admission`, and then refuses the peers of its own cluster. A restart of all nodes without the wrong directory ends that.
`KnownAdmissionIssueTest.keepsTheClusterIdOfAForeignNodeThatHasStopped` shows it.

**Tried.** With an `Admission` that took its id only from `Witness`, the reproduction passed. But a node without an id then connects to both clusters and passes their process tables on:
in a test, that fenced a healthy node. `AdmissionTest.bridgesNoTwoClustersThroughAnEmptyNode` failed too.
Forgetting the id later was not built. The node would pass on the foreign processes in its table, and clearing the table would admit replaced processes again.

**Test.** `ForeignMemberTest`. `UnidentifiedDirectoryTest` shows that one greeting still identifies a metadata member, and also a data node if the sender has reached a leader.

**Cost.** At its first start after 0.1.0, a data node waits for a leader or for the second of three members.
