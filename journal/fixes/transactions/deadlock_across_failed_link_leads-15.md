# A deadlock across a failed link lasted 60 s

Bug leads-15, found by an independent tester (a model).

**Symptom.** With the link between nodes 1 and 2 down, two of their sessions in a deadlock both failed after 60 s.

**Cause.** Writes take a relay around a failed link, but deadlock probes did not.

**Fix.** A probe for an unreachable node goes to a random reachable one, which forwards it once. Probes are repeated at each retry, so a bad
choice costs 50 ms. The sender also pings the target, because a message without a reply never reveals a silent link.

**Test.** `WriteWaitTest.breaksDeadlockAcrossFailedLink`.

**Cost.** An occasional ping during a lock wait.
