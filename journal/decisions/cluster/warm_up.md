# Warm-up and JVM options

On one-core machines the JIT compiler took 15 to 45% of the core for minutes, and cold code dominated the tail. In a cluster of
200 nodes, each plans one query in 6 s, so its optimizer would stay interpreted.

Method: one node pinned to one core, 1.8 million shipments, restarted; then passes over the 14 benchmark templates, cache off.
The machine was shared and heavily loaded. Times are sums over one pass, in ms.

| Variant | Pass 1 | Pass 2 | Pass 4 | Pass 12 | Pass 31 | Planning in pass 1 |
|---|---|---|---|---|---|---|
| No warm-up | 4,143 | 1,214 | 835 | 753 | | 1,507 |
| 150 rounds (55 to 60 core-seconds), three runs | 613-794 | 637-734 | 391-598 | 393-500 | 337 | 151-159 |
| and the compiler at nice 10 | 598 | 538 | 538 | 446 | | 129 |
| and `CompileThresholdScaling=0.3` | 830 | 822 | 675 | 540 | | 149 |
| and lower tier-3 thresholds | 896 | 677 | 541 | 486 | 366 | 158 |
| and less inlining (`FreqInlineSize=150`, `InlineSmallCode=1000`, `MaxInlineLevel=9`) | 954 | 507 | 512 | 380 | 265 | 138 |
| and both of the last two, two runs | 736-891 | 537-600 | 484-532 | 330-411 | 311 | 132 |

The warm-up is the gain: the first pass is 5 to 7 times faster. Lower thresholds only lengthen the compiler's queue. Less
inlining looks about 20% better in late passes, which is close to the noise.

A second experiment separated the compiler's CPU time from the rest: 8 cores, 45 million shipments, 30 passes over 12 templates
after a restart, again on a loaded machine. Figures are core-seconds.

| Variant | Compiler, all passes | Other threads, per pass in passes 15 to 30 |
|---|---|---|
| Defaults | 40, 30 | 2.08, 1.52 |
| `FreqInlineSize=120`, `MaxInlineLevel=7`, `InlineSmallCode=1000` | 22, 23, 15 | 2.17, 2.76, 1.43 |
| `FreqInlineSize=80`, `MaxInlineLevel=5`, `InlineSmallCode=500` | 15 | 1.87 |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` (no deoptimization on a new branch) | 33 | 2.60 |
| The second and the fourth together | 20 | 2.75 |

Less inlining halves the compiler's time. Of ten hash kernels in isolation, one got clearly slower (2.9 to 5 ns a row; its callee
is now inlined in the source) and the others stayed within the noise. The launcher uses the second variant on nodes with one or two
cores. Compiling all branches in advance saved little and slowed the kernels.

The workload runs on a scratch cluster of two nodes inside the process, not on the real one: it needs no privileges or data,
leaves no trace in catalogs and counters, and still passes through Raft, encoded segments, the transport and TLS. Its schema is its
own, but its queries are close analogues of the benchmark's, at least of q01 to q04, q11 and q13. Every fifth round uses random plans, because small tables alone never get repartitioned by cost.

JDK 25's AOT cache was not tried. It is tied to the exact jars and JVM, so each machine would need a training run anyway.

The Raft library installs a handler for SIGUSR2, which the JVM also uses to sample threads. Profiling a node wrote megabytes of
state dumps into its working directory. The launcher now gives the JVM another signal.

## Ad hoc questions

A first pass over 120 analyst questions, four runs each on 8 cores, spent 27% of its operator time in interpreted or C1 code, and a second pass 1.6%.
`analytic.sql` adds 29 statements for nodes with four or more cores. They were written from that profile, so the 120 questions are not unseen.
The share fell to 9%, and the geometric mean of a question's first run from 83 to 55 ms (warm: 41), together with faster kernels. The warm-up took 63 s instead of 42.
In one later first pass, sets 1 and 2 were 3.28 and 3.52 times faster than DuckDB, and no question was slower.

A small node gets only the four new statements of `occasional.sql`, and runs three others a fifth as often. With three replicas, a question's first three runs
may each be a node's first. Operator CPU ms on one shard of 64 with `--cores 1`, for one start of each build, side by side:

| | Warm-up, s | Cost per kilogram | Transit interval | Median | Week |
|---|---|---|---|---|---|
| `e979051c`: first run (least of 20) | 46 | 223 (115) | 121 (31) | 90 (14) | 235 (84) |
| With these statements and the new kernels | 45 | 93 (56) | 56 (24) | 26 (15) | 160 (71) |
