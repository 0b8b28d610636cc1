# leads-3: a commit record that no peer could fetch

Found by an independent tester (a model). Thirteen `ALTER TABLE` statements on a table with a long default gave a record of 312 MB. After a crash, no node started.

**Cause.** The limit of a transaction's schema changes counted characters, and not the definitions that they replace. A request to the local leader passed no limit
of the transport. The entry was then in the longest log, which every recovery gate must copy.

**Fix.** The gateway measures the encoded changes, and refuses more than 64 MiB with 54000. That size also counts toward a batch, and such a batch joins no
group of batches. Every leader refuses an entry that it could not send.

A log that already has such an entry loses it, and all later ones, when it is opened. No peer can have received it, so it is uncommitted unless this node was
a quorum by itself; in that case it stays. The client had received 08007. Sending it in pieces was rejected: every member would need several copies on its heap.

**Test.** `CommitSizeTest`, `UnsendableEntryTest`. A directory that 1ab9eb4e left stuck served again with its rows.

**Cost.** Schema changes are encoded once more. A transaction with 64 to 256 MiB of them, which used to commit, must be split.
