# Keeping a carrier thread free while the disk is slow

**Problem.** Sessions, commits and replies run on virtual threads, which had three carriers more than the node has cores. Reading the code showed two ways to occupy all of them.
The permits of queries and those of sessions' long computations are one for each core each. And a scan releases its permit before it waits for the disk, while a lookup by key has none, so any number of carriers can be in a read.
The JDK adds no carrier for a page fault or a buffered read. In `CarrierMonitorTest`, 12 blocked threads on 2 carriers keep a thirteenth from running at all.

**Decision.** The node has two carriers for each core, and three more. `CarrierMonitor` looks every 100 ms whether all are active while tasks wait.
If so, it reads their states from `/proc`, and raises the scheduler's parallelism by the number that are not runnable. The parallelism returns to its base once carriers are idle.

| Option | Why not |
|---|---|
| Hand each read to a pool of platform threads | Only a scan knows that it will wait. A lookup meets page faults in the directory, the Bloom filter and each chunk, and would need a `mincore` call before each. |
| A semaphore around the readers without a permit | It must be added to each new reader, and queues warm lookups behind cold ones. |
| 256 carriers from the start | Under a CPU load, the kernel would share the cores among all of them, and the holders of permits would lose their share. |
| Judge by each carrier's CPU time | On shared cores a runnable thread gains little time too, and each added carrier would lower it further. |

None of these was built.

**What failed.** The first version used `VirtualThreadSchedulerMXBean.setParallelism`, and started an empty virtual thread to make the pool add a worker. The test stayed at 4 carriers with a parallelism of 6:
`ForkJoinPool` signals a worker only for a push to an empty queue. The monitor now calls the pool's private `signalWork`, which the launcher opens. A JDK without that method gets a warning, and fails the test.

**Cost.** A node of one core was saturated by 100 clients that read and update one row by key. The monitor's thread used 0.7 to 0.8% of the node's CPU time in three runs of 20 s, and 1.5 and 1.8% in two runs with a period of 50 ms.
With that period, it used none in 10 s on an idle node, and the parallelism was 5 or 6 in five samples under the load, with a base of 5.

**Limits.** A page fault in Java code also delays the next safepoint, so a disk that never answers still stops the JVM. The gain on a real slow disk, and the effect of two carriers for each core on throughput, were not measured.
