# evaluation-2: `COLLATE "C"` on one branch was ignored

Found by the developer, in the fix of [custody-1](../transfer/recursion_over_collated_columns_custody-1.md).

**Symptom.** A recursive query whose first term said `COLLATE "C"` had `C.utf8` if its recursive term read such a column, so `upper` changed other letters than in PostgreSQL.
Release 0.3.0 raised 42804 for it, and had the wrong collation for `UNION`, `INTERSECT`, `EXCEPT`, `VALUES` and `CASE`.

**Cause.** Only operators and calls looked for an explicit collation among their operands.

**Fix.** These constructs do so too. As the manual says, the clause must be on a direct operand. In a set operation it must not follow a `*`.

**Test.** `explicit_collations.slt`, which failed without the fix.

**Cost.** A partial index of 0.3.0 whose predicate has `COLLATE` after `CASE` may hold other rows, so queries ignore it until it is created again (`ChangedPredicatesTest`).
