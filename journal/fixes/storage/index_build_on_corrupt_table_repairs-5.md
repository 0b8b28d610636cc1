# CREATE INDEX on a corrupt table never ended

Bug repairs-5, found by an independent tester (a model).

**Symptom.** With `--replicas 1`, `CREATE INDEX` on a table with an unreadable segment waited until `statement_timeout`. Every other statement gave XX001.

**Cause.** `IndexBuilder` retried every XX001, because a replica normally fetches the file from a peer.

**Fix.** If no shard has a second replica and a session waits for the build, XX001 ends it: the index is dropped, and the session gets the error.
A build without a waiting session is still retried, and logs a warning each time. It may be the rebuild of an existing index, which must not disappear silently.

**Test.** `IndexBuildTest.failsAnAwaitedBuildIfTheOnlyReplicaIsCorrupt`.

**Cost.** After the repair of the file, the statement must be repeated.
