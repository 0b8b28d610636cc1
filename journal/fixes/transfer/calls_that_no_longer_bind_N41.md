# N41: a restore left out definitions whose calls no longer bind

Known in release 0.3.0, N41. Open for one case in the backups of that release.

**Symptom.** Exit status 3 for a call that a later overload with defaults makes ambiguous, and for a check or policy that calls a function with an invalid body.

**Cause.** A stored call names its function by id, and binds no body until it runs. The statement of a restore did neither.

**Fix.** A backup prints each call [with its signature](../../decisions/transfer/calls_by_signature.md). Under `convoy.restore_mode`, a check or policy binds without the bodies if it fails with them, as a view already did.
Such a check keeps the validity that the backup states, since no row can be tested. The `COPY` without rows that marks the tables of a repository restore binds no check.

**Open.** A backup from before `finalize-upgrade` has no signatures, and lists the overloads by name. The call denoted the older one, but the backup holds no ages, so any choice could be the wrong function.
The definition is still left out with status 3 (`KnownTransferIssueTest.restoresAnAmbiguousCallOfAnEarlierRelease`).

**Test.** `RestoredMeaningTest.keepsTheChecksAndPoliciesThatCallAnInvalidFunction` and `ignoresAnOverloadThatWasCreatedAfterTheBackup`, both seen to fail first.
`RandomBackupTest` runs the seeds 7, 8, 12 and 103, and makes one function of each database ambiguous. It now takes its backups before `setval`, lists the SQLSTATEs that it accepts, and compares
the messages of all errors but violations. Each seed creates one database instead of three: ten seeds took 124 s on four cores of a busy machine.

**Cost.** Not measured.
