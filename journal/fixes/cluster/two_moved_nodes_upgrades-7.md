# upgrades-7: two members at new addresses waited for each other

Found by an independent tester (a model). The third member reached both.

**Cause.** A node learned a new address only [from its owner](new_address_recovery-10.md), or from a leader. Each of the two sent its greetings to the other's old address.

**Fix.** The reply to a greeting lists the nodes that its sender reaches at unregistered addresses. The receiver takes an address only for a node that it cannot reach, so a stale one breaks no connection.

**Test.** `MovedNodesTest`.

**Cost.** An empty list in each reply, within protocol version 3. If every node moves, `--peers` must still name a member's new address.
