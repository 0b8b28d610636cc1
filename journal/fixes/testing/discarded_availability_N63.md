# N63: History tests discarded availability violations

Found by a review of the tests, N63.

**Symptom.** The extended, keyed, constrained, resharding, backup and power loss history tests passed with any error on an unaffected node. The manual said so only of the first.

**Cause.** Their shared check dropped the whole promise for one case that depends on load: a duplicate process replaces one that misses a ping for 2 s. `BackupHistoryTest` copied the filter.

**What occurs.** Each test ran once without the filter, on four cores that it shared with up to six other nodes under stress.

| Test | Violations of availability |
|---|---|
| Extended, constrained, resharding, backup, power loss | None |
| Keyed, which took 698 s | 8. The summary printed four, all 57014 after 20 s for `APPEND`, the update of contended rows; one preceded the first fault. The others were not recorded. |

Why those updates waited for 20 s while others committed was not traced. No fault of the product was shown.

**Fix.** The two outcomes that overload causes are promises of their own: `NO_TIMEOUT` for 57014, and `FIRST_PROCESS_STAYS` for the replacement, whose target then counts as affected.
The six tests omit only these (`Promise.LOAD_DEPENDENT`). The other history tests and `bin/check-history` still judge everything.

**Review.** The filter is stricter than the one that it replaced, but a hang of 20 s on an unaffected node passes it. An attempt to judge `NO_TIMEOUT` in all but the keyed workload was withdrawn: on three cores that it shared with four other nodes and their sources, the extended test had four timeouts, three of `CREATE INDEX` and one of a transfer, and the constrained test two, of an upsert and of `CREATE INDEX`. Neither had another violation. They were not traced. No recorded timeout so far was a read's.

**Test.** The six tests. `PlantedFaultTest.excusesAnErrorOnlyOnAnAffectedNode` shows that the checker reports such an error.

**Cost.** None in the product.
