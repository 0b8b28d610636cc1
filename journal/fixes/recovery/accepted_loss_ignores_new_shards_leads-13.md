# leads-13: accept-data-loss ignored the shards of the new map

Found by independent test, leads-13.

**Symptom.** The metadata node was restored from before a resharding, and confirmed. After the accepted loss, the data node's intact new shards stayed unread. This was known as N7.

**Cause.** The era of `confirm-disks` raised the old topology's version by a billion, so it replaced the data node's topology. And only groups below the current map were copied to recovered tables.

**Fix.** A node remembers a topology that one with an older shard map has displaced. `accept-data-loss` asks for it, and the new leader takes its map as before. If no process remembers it, the shards go to recovered tables, like all that no map names. They are now found by listing the directory, and not by testing every lower id. [The decision](../../decisions/recovery/last_copies.md) lists every deletion.

**Test.** `ReshardingFaultTest.adoptsTheNewShardsAfterConfirmationOfRestoredMetadata` and `recoversTheNewShardsIfNoNodeRemembersTheirMap`.

**Cost.** One more request to each node in `accept-data-loss`. A node of release 0.3.0 fails it, which counts as no answer.
