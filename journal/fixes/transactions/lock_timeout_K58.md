# lock_timeout did not limit a lock wait

Known limit K58, and contradiction Z2 of the documents, listed by an independent reviewer (a model).

**Symptom.** A write waited 60 s for a lock, and up to 10 minutes for a reserved row, whatever `lock_timeout` said. The documents gave 60 s as the limit of every wait.

**Cause.** The setting only limited the retries after a conflict. The gateway had fixed limits.

**Fix.** Each statement passes the setting to its transaction. A wait for a lock or a reservation then ends with 55P03, as in PostgreSQL, also if the
timeout is longer than the default limits. `docs/guarantees.md` states both limits in one table.

**Tests.** `LockTimeoutTest`, `WriteWaitTest.endsWaitForReservationAtLockTimeout`.

**Cost.** A session that sets `lock_timeout` to shorten retries can now get 55P03.

**What remains.** These end with 40001 and store nothing, where PostgreSQL waits. No fix was built.

- A rewriting `ALTER TABLE` beside writes, and a batch or `COPY` beside a rewrite or `TRUNCATE`. Waiting needs table locks, and a retry needs input that is already consumed.
- A [large `UPDATE`](../../decisions/transactions/large_updates.md) beside transactions that have already written to its table, which cannot wait for it without a deadlock.
