# optimizer-13: three rewrites evaluated a reader's expression before a plain policy

Found by independent test, optimizer-13.

**Symptom.** An error printed a hidden value under a list of composite keys, or beside an owner's view of the same table.

**Cause.** The binder gave no barrier to a condition that cannot fail, and assumed that it stays the first filter of its scan.

**Fix.** Every policy gets a barrier. `PlainBarriers` removes it only if the rewritten plan shows that it is not needed; see [the
decision](../../decisions/optimizer/checking_barriers.md).

**Test.** `RandomHiddenRowTest`.

**Cost.** A statement that keeps such a barrier is rewritten twice, and the keys of its joins do not reach that table. Not measured.
