# N59: History tests omitted faults without a report

Found by a review of the tests, N59.

**Symptom.** Without libfaketime, `FaultHistoryTest` passed without its clock jump. Without loop devices, `KeyedHistoryTest` passed without its power loss. `bin/check-history` omitted both,
and the clock jump under `--tls`. No output said so.

**Cause.** `FaultKind.listAvailable` filtered the kinds, and discarded the reason.

**Fix.** `FaultSelection` holds the requested kinds. Each of the two tests has a factory that reports one skipped test, with the reason, for each kind that it omits. `bin/check-history` prints the same lines,
and fails if no kind is left. The injected faults and their order are unchanged.

**Options.** Skipping the whole test would lose its other faults. Enabling the clock jump everywhere would change the seeded schedule, and preload a library into every node.

**Test.** `FaultHistoryTest.reportsUnavailableFaults` shows `CLOCK_JUMP` as skipped unless `convoy.faketime` is set. `bin/test` does not set it, so CI injects no clock jump.

**Cost.** One more probe for loop devices.
