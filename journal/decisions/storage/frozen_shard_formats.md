# Freeze the old shard formats, and log the cluster version on each shard

**Problem.** Null components of three commands, three manifest entries and the compaction job acted as version numbers, and six classes of the write path tested them.
A redesign of `Prepare` would have had to carry those rules along.

**Decision.** The entries and manifests of formats 1 to 3 have frozen records in `storage.migration` and `cluster.migration.shard`. Current entries have another tag, and current manifests
another format version, so the current records can change freely until the release. `ShardState.apply` and `ReplicaStore` are the only callers.

| Option | Result |
|---|---|
| Convert logs and checkpoints at the first start | A follower can still receive old entries and snapshots from its leader, and converted bytes would differ from the peers'. |
| Translate old commands to current ones with flags | The flags are the null components under another name. |
| Frozen records, replayed through the state's public operations (chosen) | Repeats about 20 small records, and the rule that resolves an entry. |

One hook remains in the write path, `applyUnverifiedPrepare`. The contested and uncertain writes behind it also serve a corrupt block with one replica, so they could not move.
Segment headers and row lists describe their own encoding, and stay readable in place.

**The cluster version** is a component of every entry, like the horizon, and not a command of its own. A command would need a record in the commit log of which shards have logged it, and
gateways would have to wait for it before their first prepare. The metadata leader's entries carry the logged version, and those of gateways the lowest one that they can run at.
An idle shard is therefore raised by the leader's entry that follows its next write.
