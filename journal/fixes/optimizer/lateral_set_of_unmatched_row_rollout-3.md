# rollout-3: a lateral set-returning function fails for a row without a match

Open. Found by independent test, rollout-3.

**Symptom.** `jsonb_array_elements` in a lateral subquery raises 22023 for an outer row that the subquery's other table rejects. PostgreSQL answers, and 0.3.0 fails too.

**Cause** (read). The arguments of a set-returning function raise their errors at once.

No fix was tried. `known-issues/rollout-3_lateral_set_of_unmatched_row.slt` shows it.
