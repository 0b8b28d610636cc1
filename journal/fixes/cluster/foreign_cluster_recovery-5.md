# recovery-5: a node took Raft entries from another cluster

Found by an independent tester (a model). With one wrong `--peers` entry, cluster A overwrote the metadata log of cluster B, which had the same name.

**Cause.** Only greetings and metadata requests compared the cluster id. The handshake compared the name.

**Fix.** The handshake compares the id, which covers every endpoint. The port admits nobody until the node has read its directory. A node without an id adopts
that of its first peer, and each connection announces a newly learned id before its next frame, so an empty node cannot connect two clusters.

**Test.** The first three cases of `AdmissionTest`.

**Cost.** A node with a foreign directory reports XX001 after the 10 s of a request, not at once.
