# Running all test classes side by side

## The problem

CI took 30 to 50 minutes on 32 cores, and no class's time was recorded. Maven tests a module only after its dependencies, so the 125 classes of `cluster`, which mostly wait for timers, ran before the 202 integration classes.
Six JVMs took the classes in alphabetical order, and the static analysis was on the same path.

## Options

| Option | Result |
|---|---|
| More Surefire JVMs | Ten kept 95% of the machine busy in the integration tests, beside other work. One count does not fit all: `RecoverySimulationTest` uses 7.5 cores, and `AcceptedMetadataLossTest` 0.3. Modules still run in order. |
| An ahead-of-time cache for the nodes | One start of three nodes took 11.6 s of CPU in place of 14.9, and the same 5.5 to 6 s of wall time, which is timers. Not kept. |
| Only the first JIT compiler | 10.9 s of CPU for that start. Not kept: the tests would no longer run the code that users run. |
| **A runner that starts each job when its recorded cores are free, the longest first** | 17.5 minutes, with the new simulation, in one run on an otherwise idle machine |

The runner adopts the detached nodes of each job, so their CPU time counts. Short classes share a JVM, because 110 classes use one shared cluster, whose start costs 15 s of CPU.

## What stands in the way of 15 minutes

The tests used 26,100 s of CPU, which is 13.6 minutes of all 32 cores, and the machine was 88% busy when sampled. So only less work helps, not a better order.
The longest class, `RecoveryScenarioTest`, took 13 minutes, and must be split too. A machine of two cores was not tried.

## What failed

- **A full run beside other work.** At load averages of 140 to 300, `FaultHistoryTest`, `BackupHistoryTest` and `ZoneHistoryTest` missed their timeouts. In the one log that was read, shards changed their leaders about 20 times in 30 s without a fault. All passed on the idle machine.
  `nice` does not protect the other work, since each node has a session, and so a scheduling group, of its own.
- **Two sets of three cores for the tests of latency.** `ZoneHistoryTest` has nine nodes, and uses 4.3 cores. There is now one set of six.
- The new order and load showed two old races. `LockPollQueueTest` relied on a timer of 4 ms not firing on its own thread. `StalledUploadTest` hung, because a cancelled upload left its socket open until a garbage collection: 29 of 30 repetitions before the fix, and none of 200 after it.
- **Jobs for 80% of the cores.** In a second run on the idle machine, three tests failed that had passed in the first. The share is now 60%, whose time is not measured.
