# A large `UPDATE` that shifts keys failed with 23505

Found by an independent tester (a model).

**Symptom.** `UPDATE t SET id = id - 1` failed from 16,384 rows of a shard on, and succeeded below that.

**Cause.** A full buffer was sent, and its new keys were checked against rows whose deletes were in a later buffer.

**Fix.** An `UPDATE` or `MERGE` that assigns a key column inserts its rows after its last delete, as an upsert did.

**Test.** `shifted_keys.slt`.

**Cost.** Such a statement spills its new rows beyond 256 KiB to the disk of the client's node.
