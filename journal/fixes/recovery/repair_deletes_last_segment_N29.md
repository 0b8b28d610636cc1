# N29: a repair deleted the last intact copy of a segment

Known before as N29, and reproduced by independent test.

**Symptom.** Of two replicas, one had a corrupt snapshot manifest and the other a corrupt segment. No intact copy remained. With one replica, a missing segment kept the whole shard from starting.

**Cause.** A replica deleted a snapshot with a corrupt manifest at its start, before it had asked a peer. And any missing file failed the load of a snapshot.

**Fix.** Such a snapshot is renamed, and serves its segments by checksum until the replica has passed its gate; after an accepted loss it is archived. Without peers, a missing segment becomes an empty file, which fails only its table. A single replica with a corrupt manifest still does not start, and deletes nothing: the manifest has no second copy. [The decision](../../decisions/recovery/last_copies.md) lists every deletion.

**Test.** `DamagedDiskTest.repairsSegmentFromSnapshotWhoseManifestIsCorrupt` and `failsOnlyTheTableOfMissingSegmentWithoutPeer`.

**Cost.** The damaged snapshot takes disk space until its replacement is complete.
