# The first minute, and pauses on one-core machines

All runs: 192 data nodes and 5 metadata nodes with one core each, 64 shards, 3 replicas, TLS, the `window` size, 2,000 queries a
minute and 100 writes a second, cache off. Each figure is one run. A restart of that cluster with its warm-up takes over three
minutes, so the variants were not alternated.

## Where the first minute went

At 319dbab, in the first 40 s after loading, 414 of 1,416 dashboard queries were refused and the rest had a p50 of 14.2 s. The next
25 s had a p50 of 408 ms and a p99 of 1,371 ms. These are CPU samples of the first 20 s, from three nodes:

| Share of the JVM's CPU | 319dbab, after loading | Connections in advance and native TLS, after a restart (two nodes) |
|---|---|---|
| JIT compilers | 36% | 41% |
| Query connections' event loop | 25%, of which TLS handshakes 19 | 7% |
| Compaction of the load's small segments | 13% | None to do |
| Queries | 14% | 41% |
| Dashboard p50 / p99 in the first 40 s, ms | 14,515 / 29% refused | 960 / 3,734, no error |

A node opened about 400 connections during its first queries, and the JDK's elliptic-curve code was uncompiled. The handshakes ran on
the event loop that also carries rows. A ping needed a new connection too, which is the likely cause of "no answer within 1000 ms" from
healthy nodes. Cold segment metadata, a third suspect, was 1.4%.

| Change | Reason |
|---|---|
| Each node opens its control and query connections in advance, one per 50 ms | No handshake in a query or a ping |
| BoringSSL and epoll | Handshakes and encryption need no JIT compiler. Warm, nothing changed: p99 1,392 against 1,371 ms |
| Both directions of query traffic share a connection | A node's last rows and its report share a packet |
| A peer that still sends gets 2 s to answer a ping | It is busy, or cannot receive |

These four were deployed together, so their gains are not separated. The second column also lacks the compaction of the first.

## Collector pauses

With G1, a node allocated 150 MB a second, and stopped for 40 to 70 ms every 8 s although only 40 MB was live. On 64 nodes that is 8
pauses a second, so most queries waited for one. Six settings ran side by side in one cluster, on 30 to 33 nodes each, for 96 s:

| Setting | Pauses a node | Their sum, ms | p50 / p90 / longest, ms | Query threads, % of the core |
|---|---|---|---|---|
| G1 as before | 5.8 | 173 | 25 / 56 / 142 | 12.1 |
| G1, young generation of 128 MB | 54 | 478 | 7 / 14 / 150 | 11.9 |
| G1, `MaxTenuringThreshold=1` | 5.8 | 107 | 10 / 48 / 133 | 12.1 |
| Serial, 700 MB | 11 | 191 | 8 / 17 / 336 | 11.3 |
| Serial, 160 MB | 64 | 569 | 6 / 12 / 336 | 12.2 |
| **ZGC** | 16 | 9 | 0 / 1 / 20 | 13.0 |

ZGC costs about 7% more query CPU, part of it perhaps because these machines give its heap no huge pages. The earlier comparison
(many_machines.md) judged collectors by their CPU share, which was the wrong measure. During a bulk load that saturates the core, ZGC
still had pauses of up to 2.2 s, nearly all of it the time to reach the safepoint.

## The compiler's priority

Minutes after a start, C2 still took 3% to 7% of each core, in bursts during which a node runs at half speed. Giving C2 and compaction
nice 15 between two runs of 40 s changed p50 / p99 from 272 / 1,096 to 189 / 675 ms. The second run was also warmer, so that overstates
the gain. The launcher uses nice 10 for C2 and 5 for compaction.

The first version lowered C2 at the start. The warm-up leaves no idle time, so C2 would have had a tenth of the core when it is needed
most. It is now lowered when the warm-up ends.

## The warm-up

Planning took a median of 20 to 54 ms per coordinator, with a p90 of 110 to 270 ms, over the first minutes after a warm-up of 60 rounds.
The scratch tables were small and had no index, so their plans lacked the operators and the search paths of the real ones. The warm-up
now plans for the real cluster's node count with scaled statistics (`convoy.false_node_count`), with and without an index.

## Estimated and not built

At 0.45 ms a message and 12 ns a byte (replica_choice.md), a two-level exchange on an 8 x 8 grid replaces 4,032 streams by 896 and sends
most bytes twice. For q02 without an index (100 MB) that saves 1.4 core-seconds and adds 0.9, and one more stage. For q01 (25 MB, narrow
exchanges) it loses. Indexes remove these exchanges instead.
