# history-1: an index build mixed the pages of two replicas

Found by an independent tester (a model). After a link failed for 2.5 s during `CREATE INDEX`, the index lacked or repeated about 1,000 of 135,062 rows.

**Cause.** The reader chose the cursor id, and `LeaderClient` repeated the request for the first page on another replica. Both then held a cursor under that id.
Their pages ended at different rows, and the next request went to whichever node had last answered for the shard. The `COMMIT` of an older transaction and the
lookups of `IndexDeletes` read through the same class.

**Fix.** The replica chooses the id, and returns it with each page. Later requests go to that replica first; any other answers 40001.
Pinning the node alone is not enough, because a late duplicate would replace the cursor on the same node.

**Test.** `RepeatedRequestsTest` delivers every request to a leader twice, the second time to a random replica, and gives each replica another page size.

**Cost.** The cursor of a repeated first page stays for up to two minutes. Nothing marks an index that is already wrong, so the upgrade notes ask to create indexes again.
