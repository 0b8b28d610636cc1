# laggard-1: the heartbeats of a former leader prevented an election

Found by independent test, laggard-1. A regression of the fix of chronicle-2.

**Symptom.** The leader's disk stalled while it read entries for a lagging follower, and the other follower paused for 3 s. The group then had no leader until the disk returned.

**Cause.** The leader lost its majority and stepped down. JRaft stops the replicators in sequence, and waited for the lock of the one that was reading. The other kept sending heartbeats, so its follower neither campaigned nor granted a pre-vote.

**Fix.** `TransportRpcClient` fails each heartbeat of a replica that is a follower. For Raft, that is a lost message.

**Test.** `StalledDiskTest.electsALeaderWhileTheFormerOneWaitsForAReplicator`.

**Not tested.** A transfer of the leadership to the lagging follower waits for the same lock while the replica still leads.

**Cost.** Not measured: two volatile reads for each heartbeat.
