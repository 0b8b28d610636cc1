# upgrades-8: a copy that runs beside its cluster fences the original

Found by an independent tester (a model). A file backup ran on other ports, with the same `--cluster-name`. When one node of the original restarted, the others were fenced. No write was lost. This is open.

**Cause.** The copy has the cluster's id, and greets the nodes that its `--peers` does not override at their saved addresses. To such a node, the copy of a stopped process is that node after a move. It admits it,
and with it the copy's later processes of all other nodes.

**Considered, and not built.** A node could defer a new process whose table supersedes a process that still answers. That covers only this order of restarts: if the shared node restarts first, it reaches neither side yet,
and the copy equals a cluster that was restored on other machines, which must win. It also weakens the rule that keeps [two processes](two_processes_one_node_id_leads-1.md) out of one quorum.

With another `--cluster-name`, the two refuse each other. The manual now asks for that.

**Test.** `KnownAdmissionIssueTest`.
