# What proves that another copy exists

Closes cluster-1, leads-13 and N29. These are the places that delete or truncate the files of a replica.

| Deletion | Proof |
|---|---|
| A checkpoint of the shared log | The appends were written and synced through one descriptor. |
| The start of a log | A synced snapshot has the entries. A single replica saves none while only the log holds a write. |
| The end of a log | Raft: the entries conflict with a leader's, and so are uncommitted. |
| A torn tail | No marker and no later batch shows its sync. The metadata group syncs the marker before it acknowledges, and the commit log has a shard's position. |
| A damaged log | Its entries are in the new log. Otherwise it is archived. |
| A snapshot with a corrupt file | An intact peer is as current, and has read its whole log. The other files stay staged. |
| A snapshot with a corrupt manifest | The replica has passed its gate with a peer's copy. After an accepted loss it is archived. |
| A log and snapshot from before an accepted loss of metadata | The operator's command; a peer has the surviving history. |
| A replica that has moved | The leader of a committed configuration without this node has confirmed it. |
| A retired map | The switch needed a majority of each new group. A node also waits until its own new replicas run. |
| A target map | An operator has cancelled the resharding, or each source group has just committed an entry. |
| A retired or target map at an accepted loss | None, so they are kept if a current shard is lost. |
| A shard that no map names | None. It is copied to recovered tables, and archived. |

**The other map at an accepted loss.**

| Option | Result |
|---|---|
| Refuse the command until the snapshots and the resharding have ended | Rejected: their end deletes the same files. |
| Return to the old map | Rejected: the surviving new shards have later writes. |
| Keep the maps in the loss entry itself | Replaced: it changes the result of an entry, and so needs cluster version 5. |
| Let the nodes wait for the inspection, before which the leader takes the maps out of the topology. Each node copies their files to recovered tables | Chosen. That path existed for a node that had missed a switch. An empty released map reserves the group ids, so the layout's format is unchanged. |

**A switch that the metadata group has lost.**

| Option | Result |
|---|---|
| Order topologies by shard map first | Rejected: the cluster could never return to the old map, and nodes would disagree with a leader that serves. |
| Save the displaced topology in a file | Not built: it needs a format, and the rows reach recovered tables without it. |
| Keep it in memory, and ask for it in `accept-data-loss` | Chosen. |
