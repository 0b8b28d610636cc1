# stress-3: A duplicate of a wide key stopped its shard

Found by independent test, stress-3.

**Symptom.** The second `COPY` of a 62 MB `bytea` key failed on every replica with an `OutOfMemoryError`, and again in each replay. The shard served no table.

**Cause.** `ConflictChecks` formatted the whole key for the error, several times, while it applied the log entry. An enum value without a label would have failed there too.

**Fix.** `KeyText` shows `...` for a value of over 8 kB, counting padding and zeros, and for one that cannot be formatted. The entry is rejected with 23505 as before, so a stopped directory replays. A limit on the size of keys was not added: backups with such keys must restore, and the limit on rows already bounds the check.

**Test.** `KeyErrorTest`.

**Cost.** The message of 23505 omits wide values.
