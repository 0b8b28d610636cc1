# wire-6: a transaction that overlapped CREATE SUBSCRIPTION changed the subscribed table

Found by independent test, wire-6.

**Symptom.** It renamed a label of the enum, or a column.

**Cause.** The guard read the statement's snapshot, and the subscriber took no lock on an enum that it did not change.

**Fix.** For DDL, the guard reads the latest catalog. `EnumWriter` locks each enum before it compares the labels.

**Test.** `SourceChangeTest.refusesChangeWithOlderSnapshot` and `waitsForOpenChangeOfEnum`.

**Cost.** `CREATE SUBSCRIPTION` waits for an open change of its enums.
