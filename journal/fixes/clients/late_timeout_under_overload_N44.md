# N44: statement_timeout is late on an overloaded node

Found by [the checks of careless use](../../decisions/execution/careless_use.md), N44. Open; no fix was attempted.

**Symptom.** With 300 large statements at once on 2 cores, a timeout came 1.2 s late.

**Cause.** At least this one: a session starts its timeout when its virtual thread first runs. `SessionScheduler` gives each computation a first slice of 10 ms without a permit, and virtual threads
are not preempted. So a statement behind a burst waits 10 ms for each earlier one, divided by the number of carrier threads. Its share of the 1.2 s was not measured.

**Options.** A shorter free slice while others wait for a permit would shorten the delay, but would queue short statements behind permits, and needs measurements of their latency.
Counting from the arrival of the message needs a time that only the kernel has.

**Test.** `KnownLateTimeoutIssueTest` is expected to fail: behind 100 long computations for each carrier thread, a statement must start within 250 ms.
