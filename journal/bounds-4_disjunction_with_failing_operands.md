# bounds-4: an OR of equalities compared all pairs if an operand could fail

Found by an independent tester (a model).

**Symptom.** `JOIN p ON p.id = s.id OR p.id = s.id + 1`, the same with `s.reference::int`, and a subquery on `p.id IN (s.id - 1, s.id + 1)` exceeded 5 s at 100,000 rows.

**Cause.** Only an OR that cannot fail was split into one join per equality, because a key is also computed for the rows that an earlier equality accepts.

**Fix.** That error is speculated (`DisjunctiveKeys`). The strict plan hides the OR from both rules.

**Test.** `DisjunctiveKeysTest` and `lookups.slt`. Of 6,764 generated queries, 6,752 had PostgreSQL's outcome. The other 12 raised an error, all on data with an invalid text;
the four that were read are `EXISTS` queries that PostgreSQL ends at its first match.

**Cost.** After a data error that such an OR can raise, the statement runs again, and then compares all pairs.

**What remains.** All pairs of a key are compared if a cast or division in the OR stands beside another conjunct of the join, which may be meant to protect it: a result
that has begun cannot be retried, so splitting would turn slow answers into errors. The same holds for a failing OR with a term that is no equality of two columns' expressions.
`KnownDisjunctionIssueTest` shows the first.
