# Copying a snapshot from all peers

JRaft's copier fetched one chunk at a time from one peer, and five classes worked around its faults. `SnapshotCopy` replaces them. The peer that offers the snapshot supplies its manifest,
and the others supply the files that they have with the same name and checksum: 56 of 62 in one shard after a load.

A node with an empty disk copied 1.3 GB in six shards from two peers, without TLS or other load. These are single runs on five shared cores.

| Build | Until the node is up, s | Receiver's copy and transport threads, core-s | Whole receiver with its start, core-s |
|---|---|---|---|
| JRaft's copier | 8.4 | 5.5, without its own short-lived threads | 16.6 |
| Three streams for each peer | 10.7 | 5.0 | 14.8 |
| Also one copy in the frame decoder, larger reads, no copy in Protobuf, and chunks of 896 KiB | 6.6 | 3.0 | 12.4 |

Parallel streams alone gained nothing here, since all nodes shared the cores and the disk. The last row is 420 MB for each core-second of the copy, and 106 with the start of the JVM.
Its profile still showed humongous allocations, so a chunk now has 448 KiB; that was not measured.
