# An explicit cluster id for directories that have none

Closes upgrades-6 and nonces-3, apart from the limit below.

**Problem.** Release 0.1.0 stored no cluster id, and a missing id matched every cluster. Peers then guessed from addresses, shard counts, node ids, nonces and votes
among the metadata members. Testers (models) made a foreign directory replace rows, and made data nodes delete every replica. Each stricter rule refused a cluster's own nodes.

| Option | Result |
|---|---|
| Any id that the operator chooses | Not built. The option goes to all nodes, so it also admits the wrong directory. |
| A separate value for each directory | Not built. A script would copy each from its own error, which verifies nothing. |
| Compare the replicas' entries at the floor | Not built. It has no answer once a snapshot has replaced that entry, or with two replicas. |
| Keep hard links to the files from before the upgrade | Not built. It prevents no wrong answer, and can double the disk space. |
| One value, taken from the cluster's own data, that each directory verifies | Chosen |

**Design.** The value is a random number from the metadata, which becomes the cluster id, and the checksum of the saved topology. The number is the nonce of the oldest
registration that the state retains, because a lagging member has that one too. A directory with a metadata replica must contain it, and any other must have that checksum.
The check runs before the node opens a connection or raises the directory's format, so a refused directory affects nobody. Peers compare ids and nothing else.
A cluster of one node assigns its own id: it then joins no directory that has data.

**Checked.** Two local clusters of 319dbab on the same ports, with node 1 swapped: that node was refused, and the cluster had its own row once the directory was put back.
A killed cluster of one metadata node and three data nodes opened with the value that the first printed. `FirstReleaseDirectoryTest` has the rules.

**Limit.** A data node's directory passes if the option is given and its cluster had an identical topology: addresses, placement and version. It stores no random value.

**Cost.** One more step in an upgrade from 0.1.0. A data node that was down during the last change of the topology needs its own checksum, which its error prints.
