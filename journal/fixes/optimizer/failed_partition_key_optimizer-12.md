# optimizer-12: a row with a failed key was left out of the other groups

Found by independent test, optimizer-12.

**Symptom.** `count(*) OVER (PARTITION BY code::integer)` counted without the row whose cast had failed, and raised nothing.

**Cause.** The failed row formed a group of its own, and only that group failed. A later condition or `LIMIT` removed it.

**Fix.** `ErrorGroups.spreadKeyErrors` adds the error to the results of every group that agrees with the row in its other keys, for aggregates, windows and `DISTINCT ON`. Failing all groups would be simpler, but would raise errors that a condition on another key excludes.

**Test.** `failed_group_keys.slt`.

**Cost.** A plan with error columns has one more window for each grouping by a key that can fail. Not measured.
