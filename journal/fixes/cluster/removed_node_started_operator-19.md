# operator-19, tools-1, tools-7: `cluster start` started removed nodes

**Found by** an independent tester (a model). A removed node ran on as `recovering`. Removed founders whose directories had been deleted
founded a second, empty cluster, which the command reported as the cluster.

With a password for `convoy`, the command waited three minutes for a removed node.

**Cause.** The command started every node, and asked a member about its removal only while it was not up. It then looked for a pid file that
the new process had not locked yet.

**Fix.** It reads the retired ids from the data directories first, and starts none of them. The question to a member remains for a removal
that no disk has recorded, and now ends the process by its handle. The printed `psql` command names a member. An invalid `--memory` is
refused before it is stored.

**Test.** `RemovedNodeStartTest`.

**Cost.** None.

**Rejected.** Listing the later nodes in `--peers` would change which nodes count as founders.
