# `COPY` of wide rows failed with 53200 on many shards

Found while testing [statistics on many shards](statistics_samples_on_many_shards.md). A node of 512 MB with 192 shards refused a `COPY` of 165 MB in rows of 1 or 4 kB, in 3 of 3 runs.
1ab9eb4e loaded it in 3 of 4 runs, and closed the connection in the other.

**Cause.** A buffer with fewer than 512 rows and 256 KiB was sent as a row list, which replicas hold in the heap until the commit. Many shards make the buffers that small,
more so since a part of their memory is reserved for replication.

**Fix.** A buffer that is sent because it is full becomes a segment from 32 KiB. The gateway alone decides that, so logs replay as before.

**Rejected, without trying.** A lower threshold for all writes would create a file for each single insert of 32 KiB.

**Test.** `WideRowLoadTest`.

**Cost.** Such a load creates more small segments for compaction. Buffers below 32 KiB, as of many concurrent loads on such a node, are still row lists and count toward the limit.
