# connector-1: many small tables failed a subscription with 54000

Found by independent test, connector-1.

**Symptom.** The copy of 400 small tables, or a backlog over 40 tables that had to be one commit, failed with "the small writes of one transaction exceed 64 MB". No remedy helped the copy.

**Cause.** A shard holds a write of under 512 rows and 256 KiB in its heap until the commit, and limits their sum. With many tables or shards, all writes of a subscriber are that small, and it cannot choose to commit earlier.

**Fix.** `RowListBudget` counts those bytes of a subscriber's transaction, on its node. It allows 48 MB for all shards together, or an eighth of [a node's limit](backlog_exceeds_node_memory_connector-2.md). A write that would take more than a 32nd of the rest becomes a segment, which is a file. Clients keep their limit, and no format has changed.

A lower fixed threshold was rejected: more tables or shards would pass it again, and each ordinary commit would create small files.

**Test.** `SourceChangeTest.writesManySmallTablesInOneCommit`, which failed first.

**Cost.** A large commit creates a file for each further write, until compaction merges them; not measured. Each write still counts 128 bytes, so one commit can have about 130,000 further writes on a shard.
