# An upgrade step named a healthy node for erasure

Bug upgrades-11, found by an independent tester (a model).

**Symptom.** The step compared one `count(*)` through each node, and erased the node with the odd result. With more shards than cores, that was
the diverged node in 5 of 24 trials, and a healthy one in 15.

**Cause.** A node is sure to read its own replicas only if it holds all shards and has a core for each.

**Fix.** The step now repeats the count without the cache, and finds the node without which all counts agree. It erases nothing if no single
node has that property.

**Check.** On real processes, with surplus rows on node 3 and two cores per node. There is no automated test, because the divergence needs a
released build.

| Nodes | Shards | Wrong counts with all nodes | Counts agree without node | Result of the step |
|---|---|---|---|---|
| 3 | 3 | 47 of 150 | 3 | Erase node 3; then all 150 counts were right. |
| 5 | 8 | 89 of 250 | 3, and also 4 | Erase none, and reload the table. |

**Cost.** Writes pause, and a difference takes one rolling restart to locate. The search is no proof: replicas are chosen at random, and
some layouts never read a particular one, as the second run shows without node 4. Only a comparison on the server could be exact.
