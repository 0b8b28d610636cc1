# connectors-2: a condition on the inner row made a range aggregate quadratic

Found by an independent tester (a model). With `p.cost > 2 * p.weight`, the 30-day average took over 9 s on 100,000 rows.

**Cause.** A conjunct that can fail must not run on rows that no outer row selects. So it became a residual of the join, which allows no range join.

**Fix.** `ErrorDeferral` evaluates it on the inner rows with its errors caught. A failing row passes, and its error is aggregated like that of an argument, and raised by a range that contains it.

**Test.** `DocumentedBoundsTest` and `unreached_errors.slt`. **Cost.** One more aggregate, and the condition runs up to three times per row.

**What remains.** A condition on a text column stays a residual (`known-issues/connectors-2_inner_condition_on_text.slt`). Deferring it was tried, and gave the range join; but a
cast that the key protects may fail for most rows of the table, and each caught error costs an exception. `EXISTS` and `LIMIT 1` gain where they are rewritten as aggregates.
