# Choosing replicas in a large cluster

A query on 64 shards takes as long as its slowest node. On 64 one-core virtual machines with equal work, idle time ranged from
20% to 61%: the machines had the same processor model, but shared their hosts with different neighbours. A real-time thread
that slept for 10 ms overslept by at most 19 to 69 ms in 25 s, so the differences are steady, and not long pauses that a
hedged request would cover. At a mean of 60% busy, the dashboard p50 was 1.5 s.

| Option | Result |
|---|---|
| Each coordinator counts its own queries | With 192 coordinators, each sees a query every few seconds, and concurrent queries chose the same replicas |
| One node grants a replica *position* for all shards, and load reports shift shares away from busy nodes (`PositionArbiter`, up to 439464d) | Every position contains slow nodes, and the reports correct only large, lasting differences |
| **One node grants a replica for each shard: the least (outstanding work + this query) x slowness** (`ReplicaLoads`) | Chosen |

Slowness is a node's CPU time for a query over the median node's, as a moving average. It needs no probe, and it also covers a
cold JIT and a neighbour on the host. The work of a query is that of recent plans with the same operators and tables. The
planner's cost was a poor guide: it gave q04 81 ms and q09 195 ms, which took 800 and 233 core-milliseconds.

The runs below used 63 data nodes, 21 shards with 3 replicas, and 1,640,000 shipments a day. Figures are dashboard p50 / p99 in ms.

| Comparison | Before | After |
|---|---|---|
| Position against per-shard grants, 2,000 a minute, 80% busy, 50 s, not alternated | 411 / 2,021 and 608 / 2,506 | 471 / 1,924; a second run was overlapped by another driver |
| Per-shard grants without and with slowness and learned work, 2,500 a minute, faster operators, 25 s, alternated | 806 / 2,530, 262 / 792, 251 / 979 | 260 / 894, 327 / 935, 229 / 772 |

The gain is small in typical runs; it removed the one bad run of three. Near saturation, the choice of replicas cannot help.

A node that was no candidate for 100 queries starts again at the highest slowness, because it may run uncompiled code. That rule was
not measured by itself, and it is not enough: at 2 TB, the 10 s in which a replaced node began to serve had a p99 of 5.0 s.

## The cost of a message

One data node's CPU was measured while a single connection repeated one template on 64 nodes, less the idle node's CPU.

| Template | Messages | MB | Operators, core-s | Everything else, core-s |
|---|---|---|---|---|
| q08 | 515 | 2 | 0.22 | 0.29 |
| q06, before its plan changed | 3,977 | 52 | 2.0 | 2.25 |

That fits about 0.45 ms a message and 12 ns a byte, summed over both ends, of which the JVM's share is about a quarter. The
rest is the kernel and the tunnel between the machines, where each TCP acknowledgement is tunnelled like a message. Two ideas
were estimated and not built: one connection per pair of nodes, so that replies carry acknowledgements (about 6% of all CPU),
and broadcasting in two steps (about 3%).
