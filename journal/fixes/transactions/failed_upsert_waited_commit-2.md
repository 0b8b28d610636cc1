# commit-2: an upsert waited for rows although it had to fail

Found by independent test, commit-2.

**Symptom.** The wait could deadlock, and abort another transaction. A regression of the fix of batches-4.

**Cause.** `FailedUpsert` waited after any data error, also one of a proposed row.

**Fix.** It checks the proposed rows first. That needs a second evaluation, so an upsert with a volatile value still waits, as does an `UPDATE` with a duplicate. These cases are open.

**Test.** `UpsertWaitTest.reportsAnInvalidProposedRowWithoutAWait`; the open part is expected to fail there.

**Cost.** A failed upsert evaluates its source once more.
