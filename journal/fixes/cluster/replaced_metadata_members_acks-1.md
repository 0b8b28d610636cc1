# acks-1, acks-2: a 0.1.0 data node counted the wrong metadata members

Found by an independent tester (a model), in the fix of [nonces-3](foreign_metadata_member_nonces-3.md).

- acks-1: a data node was down while two of three members were replaced. After the upgrade it never rejoined.
- acks-2: one member ran on the directory of a cluster that had removed its node 2. The data nodes saved that cluster's id.

**Cause.** The node waited for half of the members in its own topology, which can be stale. It left out the ids that the unverified sender called retired.

**Fix.** A greeting says whether a metadata leader has answered the sender's process. One such greeting suffices: a running cluster has a leader, and one foreign member of three cannot elect one.
A group of one member elects itself, so it does not count if the node knows more members than that cluster has and has retired.
Without a leader, half of the known members must report the id, retired or not.

Counting the members of the sender's topology would not work: the node has no address of a new member, and only the leader greets a silent node.

**Test.** `ForeignMemberTest.waitsForNoReplacedMember` and `ignoresTheRetiredIdsOfAForeignMember`. In `adoptsTheClusterIdOfTheMajority`, the members now read their ids from saved evidence, as a lone foreign member does.

**Cost.** One boolean in each greeting.
