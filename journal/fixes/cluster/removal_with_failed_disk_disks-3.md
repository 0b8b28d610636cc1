# disks-3: `remove-node` waited for a running node that cannot write

Found by an independent tester (a model), in the fix of tools-2. It was never released.

**Cause.** A running node was retired only after it had saved the new topology and deleted its replicas, which a failed disk prevents.

**Fix.** The node first closes each replica whose removal the leader confirms, which needs no write, and reports itself as drained even if the deletion fails. It opens
that replica again only if the topology assigns it.

Accepting the leaders' voter lists, as for a node that is down, was rejected. A leader can report its old voters just before it starts a cancelled move, which a running replica
would then complete: that is [tools-2](removal_of_a_receiver_tools-2.md) again.

**Test.** `FailedDiskRemovalTest`. With a file system that was shut down, the command returned after 7 s.

**Cost.** None. A node whose disk is stalled, and returns no error, must still be stopped.
