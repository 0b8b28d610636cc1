# `import` ran out of a node's memory on a dump with conflict clauses

Bug repairs-4, found by an independent tester (a model). It is a regression of the fix of [upgrades-9](large_dump_of_inserts_upgrades-9.md).

**Symptom.** A table of 10 MB in a dump with `--on-conflict-do-nothing` failed with 53200 on a node of 512 MB with 16 shards. 1ab9eb4e loads it.

**Cause.** `InsertPipeline` merged up to 24 MiB into one statement, whatever the node's memory. The server reserves about 300 MB to parse that.

**Fix.** After 53200, `DumpedRows` rolls the table back and repeats it with statements of 1 MiB, through the staging table of upgrades-9.
If that fails, it halves the statements, down to 1 MiB. The first fix did only this, and a table of 165 MB fit with no length.
Lower fixed limits would have reintroduced upgrades-9 on many shards.

**Test.** `ConflictDumpMemoryTest`.

**Cost.** The progress bar counts the bytes of every attempt.
