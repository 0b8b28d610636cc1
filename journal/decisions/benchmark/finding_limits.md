# A benchmark that finds limits

## The problem

The driver could only offer given rates. To learn that twelve machines change fewer rows than three, a run had to offer far more than the cluster could do, and count what completed.
Two constants of the driver had to be patched for that: the batch size, and the share of the frequent keys. On one machine, the same comparison showed a gain of 1.6 times, where real machines lost half.

## Options

| Question | Option | Result |
|---|---|---|
| The saturated rate | An open loop far above the capacity | Each run ends with a backlog that takes `--timeout` to drain, and most of its transactions count as errors. The offered rate must be guessed. |
| | **A closed loop** (`--saturate`) | No guess and no backlog. It says nothing about latency at a given rate, so the sustained rate still uses the open loop. |
| The sustained rate | A list of rates | A factor of two between the steps hides a gain of 50%. |
| | **Doubling and bisection** (`--search`) | 10% in about six runs. A run after an overload may meet its compaction, so each has its own warm-up. |
| A delay between local nodes | `netem` | The kernel of the test machine lacks it. |
| | A proxy for each link | 132 links for 12 nodes, and their CPU time competes with the nodes that are measured. |
| | **A handler in the node's own connections** (`-Dconvoy.linkDelayMillis`) | It is absent unless the property is set. It adds one timer for each packet, which counts as the node's CPU time. |

Only the chosen options were built.
