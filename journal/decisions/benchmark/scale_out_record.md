# The write rate before and after the lock queue and the write buffer

On three nodes, batches became 1.7 to 2.0 times as fast. Twelve nodes are no longer slower than three, but they are hardly faster, and small transactions gained nothing.

## The starting point

Release `2d9d8493` ran on virtual machines in three zones, with TLS and fsync. Each figure is one mostly unchecked run of 12 to 30 s, and equal runs differed by up to a factor of two.

| Saturated rate | 3 x 8 cores, 12 shards | 12 x 8 cores, 48 shards | 192 x 1 core, 64 shards |
|---|--:|--:|--:|
| Changed rows a second, `batch` | 25,300 to 32,200 | 14,200 to 14,500 | 19,900 |
| Busy cores; µs a row | 10; 320 | 20; 1,370 | 63; 3,150 |
| With 5,000 rows a batch and no frequent keys | 8,400 | 3,400 | |
| Five-row transactions a second | 1,360 | 1,190 | 580 |
| Portal queries a second | 11,200 | 13,200 | 2,000 |
| Templates a minute, cache off | 22,500 | 32,000 | 9,000 |

So added machines lowered the write rate. A batch held its row locks through about 19 round trips, and on twelve machines the writers waited while 76 of 96 cores were idle. On 192, packets and the metadata leader were the next limits.

**The limit.** A row's own work is about 130 µs: 80 for one lookup and three replicas (`ChangeStreamBenchmark`), and 50 for the protocol and binding. If transactions shared all their messages,
6 cores would change 46,000 rows a second, and 24 cores 185,000. That is an estimate from the present code's costs, not a bound of the hardware.

## Method

An otherwise idle virtual machine with 32 cores (AMD EPYC), on loopback, with fsync and without TLS. The two builds ran alternately, three times each, and the tables list all runs in order.
*Old* is `fec5d2cf`: the released write and query paths, with the new driver. *New* adds the lock queue, the write buffer and prepared plans, whose separate gains these runs do not show.
Lock times and bytes are differences of `/metrics` over the measured period, and TCP segments of `/proc/net/snmp`, so they include the clients'. The old build has no lock metrics. Syncs and disk time were not measured.

## Three nodes of 8 cores

New is `5ca0bbe2`. The size is `local`, with 12 shards and no delay.

```sh
live='--portal-rate 1000 --timeout 4'
saturated='--saturate changes --rate 0 --timeout 8 --warm-up 3 --duration 10 --unchecked'
NODE_CORES=8 bench/measure-live.sh $live --change-rate 25000 --warm-up 22 --duration 5 --unchecked \
  -- $live --change-rate 40000,60000 --warm-up 6 --duration 15 --sample 1 --older 0 \
  -- $saturated -- $saturated --change-rows 5000 --change-connections 16
```

The first three steps ran beside 1,000 portal queries a second and 2,000 templates a minute. After the third, all checksums and sampled answers were right in all six runs. Bold figures miss a limit.

| Offered rows a second | Measure | Old | New |
|---|---|---|---|
| 25,000, as a warm-up | Changed rows a second | 22,698; 31,395; 34,094 | 26,595; 26,395; 26,196 |
| | Lag p99, ms | **14 dropped; 4,615; 5,113** | 470; 485; 252 |
| | Portal p99, ms | 141; 65; 78 | 121; **541 of 5,000 refused**; 70 |
| | Dashboard p99, ms | **798**; 308; 279 | 498; **2,045**; 363 |
| 40,000 | Changed rows a second | 40,189; 43,786; 43,152 | 39,754; 40,087; 40,220 |
| | Lag p50, ms | 2,904; 779; 150 | 113; 142; 134 |
| | Lag p99, ms | **5,352; 3,439; 2,128** | 299; 432; 350 |
| | Portal p99, ms | 125; 52; 56 | 69; 101; 81 |
| | Dashboard p99, ms | 457; 151; 141 | 204; 359; 252 |
| | Busy cores | 20.3; 19.1; 18.8 | 20.7; 21.4; 20.9 |
| 60,000 | Changed rows a second | **40,745; 54,803; 56,100** | 61,192; 61,129; 60,263 |
| | Lag p50, ms | 4,374; 1,887; 1,505 | 144; 184; 156 |
| | Lag p99, ms | **390 dropped; 3,480; 4,556** | 534; 658; 451 |
| | Portal p99, ms | 142; 59; 55 | 112; **203**; 111 |
| | Dashboard p99, ms | **765**; 200; 170 | 425; **1,268**; 391 |
| | Busy cores | 19.2; 20.7; 19.5 | 20.6; 21.3; 20.4 |
| | Mean lock hold; lock wait, ms a transaction | | 133, 163, 123; 26, 37, 20 |

The new build held 60,000 in two runs of three, and 40,000 in the other. The old one held no step, but the warm-up was short: with 45 s, it has held 30,000. A rate above the offered one includes the warm-up's backlog.

| Saturated, without queries, unchecked | Old | New | Limit |
|---|---|---|--:|
| 500 rows a batch, 64 connections: rows a second | 74,295; 67,986; 67,943 | 114,646; 114,737; 116,139 | 185,000 |
| Busy cores of 24 | 17.8; 17.0; 17.3 | 22.2; 22.1; 22.0 | |
| Node CPU, µs a row | 240; 250; 254 | 194; 193; 189 | 130 |
| Latency p50, ms | 275; 363; 357 | 243; 239; 235 | |
| Latency p99, ms | 1,883; 1,417; 1,533 | 564; 628; 601 | |
| TCP segments a batch | 151; 166; 156 | 71; 72; 74 | |
| Mean lock hold; lock wait, ms | | 209, 211, 210; 72, 78, 77 | |
| 5,000 rows a batch, 16 connections: rows a second | Ended by the timeout of the whole run; 11,489; 11,490 | 86,891; 84,395; 85,901 | 185,000 |
| Busy cores | None measured; 4.0; 4.4 | 11.2; 11.0; 10.9 | |
| Node CPU, µs a row | None measured; 348; 386 | 129; 130; 127 | 130 |
| Mean lock hold; lock wait, ms | | 750, 771, 755; 664, 674, 653 | |

## From 3 to 12 nodes of two cores

New is `760b1606`. For `n` = 3 and 12, with all checksums right in all twelve clusters:

```sh
saturated='--saturate changes --rate 0 --timeout 8'
NODES=$n NODE_CORES=2 SHARDS=$((4 * n)) MEMORY=6g DELAY_MS=1 SHIPMENTS_PER_DAY=150000 bench/measure-live.sh \
  $saturated --change-connections $((10 * n)) --warm-up 22 --duration 12 --unchecked \
  -- $saturated --change-form transactions --change-connections $((20 * n)) --warm-up 8 --duration 8 --sample 1 --older 0
```

| | Old, 3 nodes | New, 3 nodes | Old, 12 nodes | New, 12 nodes |
|---|---|---|---|---|
| **`batch`, rows a second** | 9,371; 10,953; 9,621 | 19,487; 18,984; 15,948 | 6,373; 6,873; 5,915 | 20,358; 19,568; 18,858 |
| Busy cores | 5.7; 5.4; 5.7 | 5.8; 5.9; 5.9 | 21.0; 22.6; 21.9 | 23.0; 23.6; 23.4 |
| Node CPU, µs a row | 610; 497; 589 | 300; 311; 372 | 3,295; 3,288; 3,704 | 1,131; 1,206; 1,240 |
| Latency p50, s | 1.0; 1.2; 1.2 | 0.7; 0.7; 0.8 | 6.4; 6.0; 6.3 | 2.5; 2.6; 2.7 |
| Latency p99, s | 6.0; 3.1; 3.5 | 1.8; 1.9; 2.3 | 16.1; 16.3; 16.4 | 6.2; 5.6; 6.3 |
| Transactions that the driver repeated | 3; 4; 0 | 0 | 87; 90; 76 | 0 |
| TCP segments a batch | 278; 282; 257 | 110; 113; 112 | 1,474; 1,472; 1,753 | 549; 524; 561 |
| Mean lock hold, ms | | 598; 615; 721 | | 2,725; 2,823; 2,942 |
| Lock wait, ms a transaction | | 322; 344; 388 | | 2,409; 2,408; 2,572 |
| **Five-row transactions a second** | 316; 240; 302 | 241; 238; 227 | 334; 431; 429 | 362; 404; 409 |
| Node CPU, ms each | 17.8; 23.0; 18.2 | 23.8; 24.8; 25.9 | 62; 54; 54 | 65; 59; 58 |
| TCP segments each | 40; 41; 40 | 38; 38; 37 | 91; 95; 96 | 80; 79; 79 |
| Loading, MB of CSV a second | 63; 89; 76 | 76; 83; 86 | 70; 99; 92 | 89; 94; 93 |

The medians grow by 0.66 (old) and 1.03 (new) for batches, and by 1.4 and 1.7 for five rows, against a target of 3. The factor of 1.7 rose mostly because three nodes became slower.

**These are rates of cold nodes.** No process was older than 100 s, and the compiler shares a node's two cores; its time was not separated. An earlier run of the release, without a delay and with 400,000 shipments a day,
reached 17,400 and 28,100 rows, and 760 and 1,820 transactions. Smaller data also makes more keys collide. The host withheld CPU time during the first run of each build.

## What stands in the way

1. **CPU for each row still grows with the cluster.** Four times the nodes and shards take 3.9 times the CPU and 4.9 times the TCP segments for a batch, which is 9 times the limit. All cores are busy.
   Transactions share no messages yet. How much of this is compilation is unknown.
2. **Lock waits.** On twelve nodes a batch is queued about once, for most of its latency. With 5,000 rows a batch, a row costs the limit, but over half of the cores are idle while the writers wait,
   and the rate is 75% of that of small batches, against a target of 80%.
3. **Five-row transactions** wait for no lock, and are bound by CPU. Their median fell by 21% on three nodes and by 6% on twelve. The ranges overlap, and the cause was not examined. They were not run on nodes of 8 cores.
4. **Queries at 60,000 rows a second.** The nodes use 20 to 21 of their 24 cores, and the median run's dashboard p99 is twice the old build's, which changed fewer rows. It was also higher at 40,000. The cause was not examined.

Not measured: the forms `values` and `merge`, the growth of queries, periods over 15 s, and separate machines.
