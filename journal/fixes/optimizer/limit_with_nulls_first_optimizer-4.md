# optimizer-4: ORDER BY ... DESC LIMIT 1 compared all pairs for a nullable column

Found by an independent tester (a model). With `<>` and a range, the query did not finish on a frequent key.

**Cause.** The rewrite finds the first sort key as a maximum, which ignores NULL. It was skipped if NULL sorts first.

**Fix.** A second maximum says whether the range has a NULL, which is then the first key.

**Test.** `DocumentedBoundsTest`; the answers are checked by `RandomQueryTest`. **Cost.** One more aggregate.

**What remains.** The rows that tie for the first sort key, also as NULL, are compared with every outer row. The tester's other slow shapes, a
floating-point sum with `<>` or `OR` and `mode()` over a range, are unchanged: subtracting floating-point sums would change their values.
