# connector-2: a large backlog was retried without end, and without an error

Found by independent test, connector-2. A regression of applying a backlog before a schema change in one commit.

**Symptom.** With 8 shards on a node of 1 GB, a backlog of 250 MB over 40 tables was never applied. The state was `streaming`, and `last_error` mostly NULL.

**Cause.** The small writes of [connector-1](small_writes_fail_subscription_connector-1.md) met the node's limit first, whose 53200 is retried. And each batch cleared the error and the count of failures, even if it had not committed.

**Fix.** `RowListBudget` covers all shards together. The error stays until the position has advanced, or is at the end of the source's log.

**Test.** `RowListBudgetTest`, and `SourceChangeTest.keepsErrorUntilBacklogCommits`, which failed first. The tester's script passes.

**Cost.** See connector-1.
