# Raft under overload, and the cost of writes

All local figures are from one shared 32-core machine at a load average of 45 to 120, so only the counts are reliable.

## Resends and elections during a load

A load by 192 `COPY` connections had collapsed on 197 nodes. To provoke it locally, 9 one-core nodes were confined to 4 cores and
loaded by 72 connections, with JRaft's warnings on. Two causes appeared:

- JRaft gives a heartbeat 500 ms and ignores a later reply, so a leader with slow followers stepped down. Heartbeats now get 2 s.
- Small entries used the control connection and large ones the bulk connection. A large entry overtook a small one, the follower
  rejected both, and the leader sent everything in flight again. For 2 s after a large entry, all entries now take the bulk connection.

| Three alternating runs | Rejected appends | Elections | Load time, s |
|---|---|---|---|
| Before | 120, 197, 200 | 45, 54, 10 | 35, 54, 28 |
| After both changes | 6, 11, 8 | 6, 13, 22 | 29, 33, 33 |

The changes were not measured separately. Elections remain, since the starved JVMs paused for up to 1.5 s.

## A stall of 5 s on 197 nodes

The periodic Raft snapshot had no jitter, so all replicas saved 36 minutes after a start. That first save also synced every restored
segment again. For 15,700 files, a microbenchmark took 1.7 core-seconds (7 s of wall time) to sync, 0.3 to link and 0.3 to delete the old links.
Restored segments now count as synced, the limits have 30% of jitter, and the interval of a 4.75 GB replica is about 2 hours.
This fits the stall, but the run's logs were not kept, so it is not confirmed.

## The time until writes resume

The worst gap of 3.5 s had been reported over all faults of one node. Separated by kind, 72 kills and pauses gave at most 1.2 and
1.7 s without any change. The gaps near 3 s came from a node that sends but cannot receive: its heartbeats delayed the election, and its
frames suppressed the pings that would have exposed it.

| Longest gap while a node cannot receive | ms |
|---|---|
| Before, per cluster of 24 or 36 faults | 2,007 to 3,013 |
| Only an answer omits the ping for an overdue request (one cluster) | 2,270 |
| Also the heartbeat timeout of 2 s, so that such a leader falls silent (five clusters) | 1,418 to 2,214 |

A first guess, that JRaft checks its election timer too rarely, was wrong: `SharedTimerFactory` already checks six times per period.
No timeout was shortened.

## CPU

An idle one-core node uses 1.4% of its core, of which a third is the control connection. At 18 entries a second a replica adds about 3%.
On virtual machines a message costs 0.45 ms, mostly in the kernel, so only the count matters.

| Option | Effect | Decision |
|---|---|---|
| Omit a heartbeat if entries were accepted in the last 125 ms | 6.5 to 5.8 packets per prepare from a shard's replicas, at 19 a second (three runs each) | Kept |
| Ping only for requests that are 150 ms overdue | Not measured | Kept |
| Wait 20 ms to batch prepares | An estimated 28% fewer appends, 0.3% of the cluster's CPU, for 20 ms more per write | Not built |
| One thread for all periodic tasks | An estimated 0.25% of a core | Not built |
