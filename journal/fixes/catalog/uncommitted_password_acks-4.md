# acks-4: a former leader took a password that was never committed

Found by an independent tester (a model). The metadata leader was cut off during the commit of `ALTER ROLE convoy PASSWORD`, and killed.
Started alone, its HTTP port took the discarded password and refused the current one.

**Cause.** Since [nonces-2](password_changed_before_stop_nonces-2.md), the replayed metadata log outranks the saved copy, and the replay included the uncommitted end.

**Fix.** The leader saves its committed position in `replicas/metadata/committed` before it proposes a role change, and again before it acknowledges it.
If the log ends in that term, `StoredMetadata` replays only up to that position.

The position in the node's evidence is no substitute. It is saved up to a second late, so after a crash the node would take a password whose replacement was acknowledged.

**Open.** A follower replays its whole log, because an entry can be acknowledged before the follower learns that it is committed.
So it takes a discarded password until it is `up`, if the entry reached it but no majority, which a group of more than three members allows. `KnownStoredMetadataIssueTest` shows it.

The follower's files are the same whether or not the entry reached a majority, so no rule at its start is right in both cases. Ignoring the entry, or taking both passwords, takes one whose replacement was acknowledged.
Taking neither locks the operator out of `confirm-disks` while the cluster waits for it.
A second round, in which a majority saves the commit before it is acknowledged, would let a follower ignore the entry, like one that never received it. It was not built: it changes the commit protocol, and a role change that is already committed could then wait or fail.

**Test.** `StoredRoleTest`.

**Cost.** Two synced file writes on the leader for each commit that changes a role. A member with credentials that has the file reads its metadata log once more at each start.
