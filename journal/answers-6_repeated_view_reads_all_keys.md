# answers-6: two lookups in one view aggregate the whole table (open)

Found by an independent tester (a model). Two correlated subqueries read one lane each of a view with a floating-point sum. On 3 million rows that moved 128 MB and
took 300 to 900 ms, where the released build moved 8 KB in 40 ms on one node. The answer is right.

**Cause.** It is the cost of optimizer-2. `RepeatedAggregates` evaluates the view once, so that both references see equal sums. Constant filters reach that evaluation,
but the keys of outer rows do not.

**Why it stays.** Sharing only if a reference lies outside all correlated subqueries would restore the speed, but a subquery that compares the view with its own
maximum would lose rows again. The real fix restricts the stored evaluation to the union of its readers' domains; it was not attempted.

**Test.** `known-issues/answers-6_repeated_view.slt`.
