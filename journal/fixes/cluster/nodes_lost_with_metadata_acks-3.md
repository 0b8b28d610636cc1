# acks-3: intact 0.1.0 data nodes were refused after an accepted metadata loss

Found by an independent tester (a model). The only surviving member had missed the addition of node 5. After `accept-data-loss`, every data node that knew node 5 logged `different clusters`.

**Cause.** The fix of [nonces-3](foreign_metadata_member_nonces-3.md) refused a cluster that had never had one of the directory's nodes. It assumed that a cluster cannot forget a node.

**Fix.** That check applies only while the metadata group is in era 0. Each command that lets the group continue with missing entries starts a new era.

**Test.** `ForeignMemberTest.joinsAClusterThatLostTheAdditionOfANode`.

**Cost.** The check no longer detects a foreign cluster in a later era. The other checks still apply to it.
