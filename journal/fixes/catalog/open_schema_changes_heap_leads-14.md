# leads-14: Open transactions with schema changes exhausted the heap together

Found by independent test, leads-14.

**Symptom.** 62 sessions that had each created 12 views of 1 MB in an open transaction ended a node of 1 GB. Known before as N28.

**Cause.** `PendingSchemaChanges` limited each transaction, and reserved nothing.

**Fix.** Beyond 64 KiB, the changes count as query memory until a rollback or the end of the transaction. Those of several transactions may take a fifth of the heap. A change without room gets 53200.

**Test.** `PendingSchemaMemoryTest`.

**Cost.** A large migration can fail while queries or other migrations fill the pool.
