# cluster-2: a resharding never switched after its leader was elected again

Found by independent test, cluster-2.

**Symptom.** Under writes, the resharding stayed in `catching_up` for thousands of passes.

**Cause.** The run kept the `CommitGate` of the term in which it began, which no later commit passes.

**Fix.** A run ends with its term, and the next one resumes from the logged progress.

**Test.** `ReshardingFaultTest.closesTheCommitGateOfTheCurrentTerm`.

**Cost.** None.
