# Restarts and failover under the live load

Three nodes of two cores shared five cores with the driver, far below the target's rates. All figures are single runs.

## A rolling restart

| The SQL port opens | Dashboard p99 |
|---|---|
| Before the node starts | 4 s |
| Once the node is up | 2.2 s |
| **After five rounds of the warm-up, if the other nodes are warm** | 0.2 s |

The first guess, that clients waited in the listen queue, explained half. The first statements of a cold gateway took 2 to 3 s themselves.

On one-core machines, a returned zone got its leaderships 15 s into a warm-up of 136 s, and dashboard p99 rose to between 4 and 11 s. A node's load counted only query tasks, and not the compiler.
A warming node now declines work while its process uses over 75% of its cores. The effect on those machines has not been measured.

## Faults of the metadata leader's node

The load was 1,000 changed rows and 40 portal queries a second, and 400 templates a minute. A preloaded library dropped the nodes' messages or delayed their syncs, for 15 or 20 s. No answer or checksum was wrong.

| Fault | Result |
|---|---|
| Kill | No statement took over 0.3 s. |
| Syncs of 300 ms | Lag stayed under 0.7 s. |
| Syncs that do not return | Lag stayed under 1.1 s. |
| Pause; cut in either direction | The other nodes committed again within about 3 s. Statements on the faulty node's own connections waited until it returned, or failed after 10 s. |

A node that is cut off still answers its clients with 57P03, so the driver now moves such a connection to its next host.

A stalled disk 10 s after a cut stopped the cluster in four trials. The library had dropped a greeting for good, which TCP would have sent again, so the cut node waited out the greeting timeout of 30 s
and the stall was a second fault. Once the library closed those connections at the end of the cut, two of two trials passed. A firewall that drops a new connection's state can cause the same delay.
