# commit-2: an upsert waited for rows although it had to fail

Found by independent test, commit-2.

**Symptom.** The wait could deadlock, and abort another transaction. A regression of the fix of batches-4.

**Cause.** `FailedUpsert` waited after any data error, also one of a proposed row.

**Fix.** It checks the proposed rows first. That needs a second evaluation, which a volatile source does not allow. Its plan therefore gives an invalid proposed row no row id, and `UpsertChecks` waits only if the rows that violate `NOT NULL` or `CHECK` all have one.

Open: the error of an expression names no row, so an upsert with a volatile value still waits after one. An `UPDATE` with a duplicate also waits for its other rows; so does PostgreSQL, if it reads those first.

**Test.** `UpsertWaitTest.reportsAnInvalidProposedRowWithoutAWait` and `reportsAnInvalidVolatileRowWithoutAWait`; the open part is expected to fail there.

**Cost.** A failed upsert evaluates its source once more. An upsert with a volatile value tests its constraints twice. Not measured.
