# connectors-2: a condition on the inner row made a range aggregate quadratic

Found by an independent tester (a model). With `p.cost > 2 * p.weight`, the 30-day average took over 9 s on 100,000 rows.

**Cause.** A conjunct that can fail must not run on rows that no outer row selects. So it became a residual of the join, which allows no range join.

**Fix.** `ErrorDeferral` evaluates it on the inner rows with its errors caught. A failing row passes, and its error is aggregated like that of an argument, and raised by a range that contains it.

**Test.** `DocumentedBoundsTest` and `unreached_errors.slt`. **Cost.** One more aggregate, and the condition runs up to three times per row.

**What remains.** `LIMIT` and `EXISTS` have no aggregate that could carry the error (`known-issues/connectors-2_limit_beside_inner_condition.slt`). Speculating that the condition
does not fail would break large results in which the key protects it. A condition on a text column stays a residual too: a cast may fail for most rows, and each caught error costs an exception.
