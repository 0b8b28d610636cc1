# network-1: a node that restarted behind a slow link never caught up

Found by an independent tester (a model).

**Symptom.** A node that had missed 124 MB restarted behind 20 Mbit/s. After 300 s it had received 570 MB and was still `recovering`. Its source, with `--memory 1g`, grew to 1,627 MiB.

**Cause.** All replicas fetched 2 MiB replies at once over one connection, under a timeout of 10 s that included the time behind the other replies. A request that timed out was repeated,
but its reply stayed in the source's send queue. Once that queue was 10 s long, every reply came too late. Snapshot files had the same defect.

**Fix.** A `CatchUpQueue` for each source keeps four fetches or file requests in flight. The others wait in order, without a timeout.

- The metadata group does not wait, and closing a replica cancels its requests.
- The timeout is twice the longest recent latency, from 10 s to 10 minutes, so that a very large entry also arrives. Pings detect a dead source, and a connection failure fails all waiting requests.
- A source keeps an offered snapshot while the peer requests anything from it, because the next request of that copy may wait for more than 30 s.

| Shards, missed data, link | Before | After (one run each) |
|---|---|---|
| 64, 124 MB, 20 Mbit/s | Not up after 300 s; 1,627 MiB | Up within 70 s; 1,257 MiB |
| The same from snapshots (`--max-log-mb 16`) | Not measured | Up within 70 s; 1,231 MiB |
| 32, 62 MB, 10 Mbit/s | Not up after 300 s | Up within 80 s |
| 32, 155 MB, 20 Mbit/s | Not measured | Up within 141 s; 1,276 MiB |
| 8, 15 MB, 4 Mbit/s | Up after 190 s | Up within 71 s |
| 64, 124 MB, unlimited | Up within 10 s | Up within 10 s; 1,212 MiB after 60 s of the same queries |

**Rejected.** A longer timeout alone leaves 2 MiB for each shard in the source's memory. A permit for a replica's whole recovery would put a shard that lacks one entry behind long snapshot copies.

**Tests.** `SlowCatchUpTest`, `CatchUpQueueTest`.

**Cost and limits.** One source sends at most 4 MiB of files per round trip. An abandoned snapshot stays on its source until the peer's other copies from there end.
The leaders' appends do not pass through the queue, and keep their timeout of 30 s. A recovery from the log transferred 1.7 to 2.8 times the missed data, on a fast link too,
probably because each leader sends again what the gate has fetched.
