# Fewer messages: forwarded exchanges, trees and shared packets

## Problem

Without indexes a query sent up to 5,952 streams, at about [0.45 ms of CPU each](replica_choice.md#the-cost-of-a-message). With indexes
few remain, but they pass through one core: in a trace on 192 one-core nodes, a request reached the median worker after 10 ms and the
last after 21 ms, and the slowest report took another 13 ms. q04 ran for 44 ms with 3.4 ms of work per shard.

Besides its streams, a query on 64 nodes sends 64 requests and 64 reports, three messages to or from the scheduler, and two for planning.
There were no credits or releases to remove, the plan was already encoded once, and the last frame already marked the end of its stream.

## The grid

| Option | Assessment |
|---|---|
| Two exchanges in the plan, chosen by cost | Decodes and partitions twice, waits for a CPU permit in between, and a low estimate doubles a large shuffle. Not built |
| Forward every frame, with a window per hop | A paused receiver blocks the others behind its forwarder. Not built |
| **Forward only the streams that end within one short frame** | Chosen. It needs no estimate, no flow control and no task. A large exchange pays for 14 empty messages a node |

These counts follow from the golden plans for 64 nodes at `e979051c`, and include the streams within a node. "Grid" assumes that all streams are short.

| Template | Direct | Grid | Of which at the coordinator | With indexes | Of which at the coordinator |
|---|---|---|---|---|---|
| q01 | 1,408 | 416 | 128 | 256 | 128 |
| q02 | 5,952 | 1,568 | 64 | 192 | 64 |
| q03 | 1,291 | 299 | 1 | 193 | 1 |
| q04 | 64 | 64 | 64 | 64 | 64 |
| q05 | 388 | 228 | 132 | 128 | 128 |
| q06 | 3,850 | 1,059 | 25 | 192 | 64 |
| q07 | 3,225 | 809 | 25 | 192 | 64 |
| q08 | 388 | 228 | 132 | 192 | 64 |
| q09 | 256 | 256 | 256 | 256 | 256 |

On 16 local nodes (a grid of 4 x 4), the TCP data segments of a query without indexes fell from 301 to 170 for q02, from 609 to 322
for q11 and from 550 to 269 for q13. CPU time did not fall there, because a loopback packet costs little.

On 192 one-core nodes at the `window` size, without indexes, in one run each (times in ms):

| | Dashboard p50 / p99 | q02 | p99 of q04, q05, q08, q09 |
|---|---|---|---|
| Direct | 270 / 947 | 608 / 1,026 | 413, 704, 366, 557 |
| Grid | 289 / 877 | 648 / 1,131 | 293, 570, 469, 393 |

So no gain in latency is established. The streams of q01 and q02 average about 20 kB, half of the break-even size, and the extra hop
waits for the slowest of eight senders. CPU time was not compared, and neither was a limit other than 32 kB.

A sender can end while its rows wait at a forwarder. The check for lost last frames therefore asks the forwarder until its message arrives.

## Trees

The same grid with a single node on one side is a tree. With it, a coordinator sent 8 requests and got 8 replies instead of 64, and
gathers and scatters took the same path. It is complete in the commit "Probe the silent members of a forwarded request".

| 192 nodes with indexes; dashboard p50 / p99, ms | Trees | Direct |
|---|---|---|
| Runs 1 to 3 | 128 / 381; 106 / 356 | 118 / 368 |
| Later runs | 96 / 250 | 96 / 261 |

The guess was a gain of 15 ms. The last request arrived only 4 ms earlier (15 against 19 ms), and twice in 750 queries a slow
forwarder delayed the result by over 220 ms. **Trees were removed.** They also needed three special cases: an early notice of a member's failure,
probes by the forwarder (the first version would have waited forever for a paused node), and early bundles for merging receivers.

## Packets and thread switches

16 nodes, each pinned to one core of a shared machine, with C1 only. One client ran the dashboard mix with indexes. Each build
includes the one above it, and the builds were alternated three times. Figures are per query, and cover the query threads and the data event loop.

| Build | Data segments | Switches, coordinator | Switches, other nodes | CPU of the other nodes, ms |
|---|---|---|---|---|
| Each frame waits 1 ms on a timer | 69, 69, 70 | 78, 76, 81 | 303, 294, 317 | 81, 74, 82 |
| One flush per burst; the last frames of gathers wait for each other and for the report | 66, 66, 65 | 71, 70, 71 | 287, 289, 280 | 84, 99, 73 |
| The waker requests the woken task's CPU permit | 63, 65, 65 | 71, 71, 73 | 271, 275, 289 | 86, 85, 93 |
| A reader wakes when its open streams have halved | 60, 65, 66 | 57, 59, 60 | 244, 244, 269 | 76, 71, 81 |

The counts fell by 8% to 25%. The change in CPU time is within the noise of that machine.

## Not built

| Idea | Reason |
|---|---|
| A cache of decoded plans or table descriptors | Decoding is 1.4% of a data node's JVM, and constants differ between queries |
| Starting an attempt on the event loop | A node's first task starts a median of 0.23 ms after the request arrives |
| Aggregating at the forwarder | It would save about 12 MB of q01 without indexes, or 0.14 of 2.5 core-seconds, and needs a task there |
| Delayed TCP acknowledgements | An idle connection acknowledges at once. On loopback, setting `TCP_QUICKACK` to 0 beforehand deferred every acknowledgement, and ten requests answered in 10 ms took 29 segments instead of 33. [Built afterwards](slowest_worker.md#delayed-acknowledgements) |
| A lower priority for query threads | Beside a spinning process on one core, 5 ms of work took 10.2 ms, and 6.8 ms with the spinner at nice 5. The p98 of a wake-up fell from 3.6 to 0.4 ms. Unmeasured on many machines |
