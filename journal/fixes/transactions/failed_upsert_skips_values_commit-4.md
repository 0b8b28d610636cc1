# commit-4: a failed upsert calls `nextval` twice for each key

Open. Found by independent test, commit-4.

**Symptom.** The sequence has a larger gap than in PostgreSQL. A regression of the fix of batches-4.

**Cause** (read). `FailedUpsert` evaluates the keys again.

No fix was tried. The fix of batches-4 stays, because a gap is less harmful than a spurious error. `known-issues/commit-4_failed_upsert_skips_values.slt` shows it.
