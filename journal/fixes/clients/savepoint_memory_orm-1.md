# Savepoints exhausted the heap

Found by an independent tester (a model). A transaction wrote 500 tables and repeated `SAVEPOINT a; RELEASE a`. After about 32,000 repetitions a node of 1 GB
stopped answering. So it did after as many single-row inserts, and after 375 savepoints with names of 1 MB.

`GatewayTransaction` kept a list of all savepoints, each with a copy of the per-table state. `RELEASE` freed none, nor did the end of a write, which takes one for its retries.

The caller now holds the savepoint object, so a released one is garbage. `SessionMemory` counts the named ones, with their names and settings, and raises 53200.
A savepoint records a portal number instead of the set of open portals, which had kept closed portals alive.

The same kind, also fixed: the actions that wait for a commit and the unnamed portal's parameters are reserved, a simple query's portal is closed
after it, and a value in `SET` has at most 10,000 characters.
Schema changes under 4 kB had no limit either: one transaction accumulated 24,500 `ALTER ROLE ... SET` of 2.5 kB in 30 s. They may now take an eighth of the heap (54000;
`SchemaChangeMemoryTest`). Like the limit on definitions, this one is per transaction and reserves nothing, so many such transactions at once can still fill a heap.

Test: `SessionRetentionTest`. Cost: an unreleased savepoint counts about 500 bytes, so a session on a node of 1 GB holds about 100,000 (computed, not measured).
