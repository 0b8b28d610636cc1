# The live load on many machines

## Questions

Three nodes of 8 cores hold 30,000 changed rows a second. They share a loopback interface, a clock and a disk, and each has every shard. That leaves three questions:

1. What does a batch cost when it spans 64 shards and their indexes on one-core machines, where each message takes a system call, TLS and a tunnel?
2. Do portal queries stay cheap when nearly every shard is on another machine than the client's node, and some are 2 ms away?
3. What does the loss of a zone do at full load: by a cut, and by a power loss that drops unsynced writes?

## The smallest cluster that answers them

The fan-out follows the shard count, so the cluster keeps 64 shards with 3 replicas. It has a quarter of the target's data nodes: 48 of one core, in three zones, with four replicas each.
A quarter of the target's rates (5,000 changed rows and 125 portal queries a second, 500 templates a minute) then gives each node the entries and rows of the target. A transaction reaches
fewer machines than on 192 nodes, so the cost at its own node is a lower bound. The size `window` has the target's daily volume without its history. Five metadata nodes and one driver of 8 cores complete the cluster.

## The first run (58f6e1b1)

The same commands had run on 30 local processes. The machines are at least 3 ms apart, also within a zone, so no delay was added. Their processors differ by up to a factor of two, and their
traffic passes a tunnel that uses the same core. Loading 47 GB of CSV took 166 s. Each row is one run of 20 to 35 s, with a profiler on 13 nodes. CPU is a share of the whole machine.

| Changed rows a second | Portal queries a second; templates a minute | Lag p50; p99, ms | Portal p99, ms | Dashboard p99, ms | CPU: mean; busiest with steal time; metadata leader |
|---|---|---|---|---|---|
| 2,500, `batch` | 62; 250 | 544; 1,045 | 155 | 514 | 0.36; 0.71; 0.22 |
| 5,000, `batch` | 125; 500 | 775; 2,433 | 349 | **2,822** | 0.51; 0.82; 0.21 |
| 5,000, `merge` | 125; 500 | 430; 990 | 215 | 603 | The sample missed the period |
| 1,250, `transactions` | 125; 500 | 1,220; 1,684 | 324 | **2,457** | 0.63; 0.89; 0.70 |
| 5,000, `batch` | None | 477; 1,096 | | | 0.33; 0.73; 0.22 |
| 14,019 of 15,000, `batch` | None | 1,486; **9,392** | | | 0.71; 0.98; 0.44 |
| None | 500; none | | 172 | | The sample missed part of the period |

1. **A batch costs 1.6 core-seconds,** with the idle use of the machines: eight times its cost on one machine. A transaction reads and writes each of the 64 shards several times, for a few rows each. Two fifths of the CPU time
   is outside the node's process, in the kernel and the tunnel. The number of packets matters more than the work for each row.
2. **Portal queries take 17 to 28 core-ms in operators,** and hold their limit. Those of the largest customers take up to 235 round trips. The dashboard's tail misses its limit.
3. **The metadata leader does limit small transactions.** A third of its profile lists and encodes the same commits again for each node that reads them, which grows with commits times nodes.
4. **Losing a zone costs less than its return.** Clients were connected to the other two zones. No statement failed in either run.

| Fault, at 5,000 rows a second with queries | Longest commit gap | Dashboard p99 per 10 s: at the fault; while the zone is away | After its return |
|---|---|---|---|
| A zone is cut off for 70 s | 2.0 s | 7.4 s; 1.1 to 3.4 s | 2.1 to 4.5 s for 30 s |
| The metadata leader's zone loses power, and restarts after 30 s | 1.8 s | 1.9 s; 1.0 to 1.4 s | 2.4 to 11 s, from 40 s after the restart until the run ended 70 s later |

Afterwards the checksums of both tables and both indexes matched the logged changes, and 76 sampled answers of all 19 templates equalled DuckDB's.

## Questions for the full size

The first run had a quarter of the machines and a fortieth of the rows. It leaves these questions:

1. Does the cost of a batch or a portal query grow when each of the 192 replicas has its own machine, and 197 nodes read the commit log?
2. Do lookups by key stay cheap when a replica's 7 GB exceed its page cache? Do latency and bytes for each row stay level for 30 minutes?
3. What do a zone's cut and the replacement of a machine do at the full rates? Which node limits the next doubling?

The target itself is the smallest cluster that answers them: 192 data nodes, 5 metadata nodes and one driver, with further machines only during the load.
The commands first ran on 29 local processes, and the size on one replica (`--one-in 64`).

## The load at full size (092de000)

192 `COPY` connections from 12 machines loaded 2.1 TB with both indexes into 197 nodes in three zones. At the last check, 27 minutes after the start, ten of the twelve clients had finished without a retry.
The other two each had four chunks left, and two data machines had been lost, for an unknown reason: their host may have reclaimed them, or their memory may have run out.
The cluster was then released for inactivity, before any result of the live load was copied. **All three questions remain open.**

The load showed one limit. The data nodes were 37% busy on average, while 169 of 191 sampled statements waited for prepares. One shard's leader had no idle time, with 20% steal time, and is the likely cause.
Each chunk writes to every shard, so the slowest leader sets the rate, and it kept its leadership. Batches of the live load also write to nearly every shard.
