# Ordering and admitting queries by measured cost

## Problem

At 2 TB, q04 takes 0.4 core-seconds and had a p99 of 1.7 s, because each node ran queries in the order of their arrival there.
Admission, replica choice and the cache lookup were three serial requests. A slot expired after a second, so nothing limited long
queries, and each of them got a twelfth of a core ahead of the dashboards: 200 joins ended a node and made a dashboard take 41 s.

The runs below shared 32 cores with other work, at a load average of 40 to 150. Their latencies are rough.

## Order

| Option | Assessment |
|---|---|
| Shortest job first | q02 is 5% of the mix, so the dashboard p99 is about q02's 80th percentile, and this order makes q02 last. Not built |
| Shortest remaining time | A long query would block dashboards near its end. Nodes also progress unequally, so their orders would differ. Not built |
| The planner's cost as the size | It gives q09 195 ms for 4 ms of work. It only tells shapes apart, and marks very large new queries as long |
| **Arrival order by the scheduler's clock, with a bounded boost for light shapes** | Chosen |

One node with one core, 200,000 shipments a day, 1,600 queries a minute (70% to 90% busy), 18 s, alternated. Figures are p99 in ms, and
the builds differ only in the boost and in the delay of heavy shapes.

| Boost | q04 | q09 | q01 | Dashboard | Dashboard p50 |
|---|---|---|---|---|---|
| None | 1,063; 982; 524 | 1,478; 980; 541 | 1,613; 1,173; 644 | 1,488; 1,149; 601 | 383; 191; 224 |
| 8 s | 241; 570; 118 | 150; 298; 126 | 1,910; 1,790; 1,028 | 1,817; 1,778; 946 | 191; 130; 93 |

Light queries do not overtake for free: they lengthen every other wait by their share of the load. A boost of B costs the others at most
B times that share, so it is now 500 ms. The next runs were on a quiet machine, at 2,300 a minute (about 80% busy) for 25 s.

| Boost | q04 | q05 | q08 | q09 | Dashboard | Dashboard p50 |
|---|---|---|---|---|---|---|
| None | 778; 626; 916 | 1,062; 745; 870 | 783; 651; 911 | 802; 628; 838 | 1,385; 769; 1,634 | 307; 252; 199 |
| 500 ms | 232; 56; 127 | 342; 187; 644 | 273; 49; 104 | 372; 121; 118 | 924; 763; 743 | 199; 74; 87 |

Each run draws its own arrivals, and its p99 is that of its worst burst. The dashboard p99 rose in the first table and fell in the second, so
neither change is established. The gain of the light templates is.

### A boost of one second

On 192 nodes without indexes, the light templates still had a p99 of 293 to 822 ms. In a burst, the heavy queries are more than 500 ms old, so
they precede a new light one. A simulation tested that explanation: 192 nodes of unequal speed, queries in fours, each template's measured CPU time times 1.75
in up to three stages with barriers, and no network. Figures are p99 in ms, for three seeds.

| Boost; share of the mean that is light | q04 | q05 | q08 | q09 | Dashboard |
|---|---|---|---|---|---|
| None | 983; 501; 664 | 1,059; 587; 921 | 936; 555; 813 | 1,270; 543; 781 | 1,094; 645; 877 |
| 500 ms; 35% | 435; 190; 295 | 525; 390; 614 | 267; 214; 415 | 633; 134; 384 | 1,027; 661; 872 |
| 500 ms; 50% | 496; 137; 243 | 625; 195; 708 | 490; 195; 477 | 681; 149; 454 | 1,060; 659; 906 |
| 1 s; 35% | 147; 72; 115 | 264; 229; 224 | 96; 73; 94 | 141; 63; 102 | 1,096; 675; 912 |
| **1 s; 40%** | 112; 91; 80 | 132; 122; 152 | 103; 82; 87 | 109; 89; 102 | 1,084; 668; 938 |
| 8 s; 50% | 96; 108; 82 | 118; 115; 112 | 103; 87; 95 | 87; 107; 72 | 1,089; 687; 993 |

The second row resembles the real runs. q05 takes 37% of the mean, so it often had only a part of the boost. The chosen row costs the
dashboard 1% to 8%.

## 200 joins beside a dashboard

Three one-core nodes of 2 GB. The join takes about 0.5 s of each core. Figures are the dashboard's p50 / p99 / maximum in ms; without the
joins they were 20 to 37 / 39 to 140. No node exited in any run, and every join ended or timed out.

| Design | One coordinator | Three coordinators |
|---|---|---|
| A queue for long shapes, and a tenth of the CPU for all of them together | 55 / 528 / 733 | 33 / 693 / 3,766 |
| Long queries in sequence, on a build with faster joins | 31 / 7,382 / 13,676; 38 / 217 / 303 | 52 / 986 / 6,007; 49 / 2,560 / 10,100 |
| Also a limit on the CPU time in flight, and a costly shape with a backlog counts as long | 35 / 594 / 834 | 32 / 427 / 1,244 |

The stalls of the second row were first blamed on spill I/O and on the shared connections. Thread dumps showed that the dashboard's tasks
had not started while the joins ran at full speed. That fits joins just below the long-query threshold, of which 16 were admitted: a count of slots says
nothing about the wait behind them.

In the last row, most slow answers coincide with collections of 150 to 360 ms while the joins' hash tables grow. With three coordinators only
12 joins ended in 25 s, against 59 in 40 s with one, because each coordinator admits its own share.

## Starting a query

| Change | Effect |
|---|---|
| One request to one scheduler | One round trip for three. A queued query gets a one-way notice and waits for the same reply |
| The scheduler remembers the observation that refuted a plan, by shape | Later queries plan twice and run once. Remembering the corrected estimates instead would need the optimizer's state on the wire |
| Plans are cached by their whole bound form | Planning a repeated dashboard query takes 0.9 to 2.1 ms instead of 2.8 to 14.8 ms (different runs) |
| Single-worker stages go to the fastest idle node; a replica opens without a thread; a task's thread starts only with its permit | Not measured separately |

A cache by shape with substituted constants was rejected. The optimizer derives ranges, prunes shards and matches partial indexes from
the values, so a substituted plan can be wrong. A statement with a new constant is therefore planned again. On 192 nodes, parsing, binding and
planning were about 1.5% of a data node's CPU, and decoding plans 1.0%, so no cache of decoded plans was built.

## The round-trip bound

The bound used to add the measured requests of admission and of the cache. It now assumes the most nodes and workers that the topology
allows. It is exact for a gateway over one shard per node with the cache off, where one planted request exceeds it. It is looser when a
small cluster runs a query on fewer nodes than it could.
