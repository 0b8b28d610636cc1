# decoder-2: a subscription stayed `streaming` although its source could not decode a transaction

Found by independent test, decoder-2, which explains [a failure of `RandomSubscriptionTest`](../testing/source_decoding_error_in_random_test.md).

**Symptom.** Each attempt ended with the source's `unexpected duplicate for tablespace ...`. The state stayed `streaming`, and `last_error` named no remedy.

**Cause.** A bug of PostgreSQL 15.18 and 18.6, which `test_decoding` meets too. A transaction rolls back DDL in a savepoint, that page of `pg_class` is pruned, and later DDL of the same transaction reuses the line pointer. `ReorderBufferBuildTupleCidHash` then appears to give the new row the aborted row's `cmin`; this is inferred from its source and from experiments. Convoy retried every XX000.

**Fix.** `ChangeStream` fails the subscription on this error, and names `copy_all`, which skips the transaction. Convoy cannot prevent the error.

`RandomSubscriptionTest` can meet the bug, also with its default seed 1. Its generator at first avoided all DDL after a rolled-back `ALTER TABLE`. A review restored that order, because the tracker reads `cmin` and `xmax`, which such a rollback changes. The test now accepts only this failure, applies the remedy, and still checks every snapshot.

**Test.** `ChangeStreamTest`. The suite does not provoke the source's bug, because that depends on its pruning and version.

**Cost.** None.
