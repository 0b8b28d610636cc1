# disks-3: `remove-node` waits for a running node that cannot write

Open. Found by an independent tester (a model), in the fix of tools-2.

All replicas move away, but the node is retired only after it has saved the new topology, which a failed disk prevents. Stopping it ends the wait.
The fix of tools-2 stays, because that bug lost writes.

Not tried yet: accepting the leaders' voter lists as proof, as is done for a node that is down. `KnownFaultIssueTest` shows it.
