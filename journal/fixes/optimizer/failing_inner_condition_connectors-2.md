# connectors-2: a condition on the inner row made a range aggregate quadratic

Found by an independent tester (a model). With `p.cost > 2 * p.weight`, the 30-day average took over 9 s on 100,000 rows.

**Cause.** A conjunct that can fail must not run on rows that no outer row selects. So it became a residual of the join, which allows no range join.

**Fix.** `ErrorDeferral` evaluates it on the inner rows with its errors caught. A failing row passes, and its error is aggregated like that of an argument, and raised by a range that contains it.

**Test.** `DocumentedBoundsTest` and `unreached_errors.slt`. **Cost.** One more aggregate, and the condition runs twice per row.

**Conditions on text.** The first version left `p.note::integer > 9` a residual, because a cast that the key protects may fail for most rows of the table. It is
deferred since [caught errors became cheaper](many_unread_errors_spools-10.md): on 300,000 rows, 0.2 s instead of over 6 s. Where a key has two rows and the cast fails
for a million unread ones, the query now takes 1.2 s instead of 0.3 s. Each condition filters by itself, so one protects another in either order.

`EXISTS` and `LIMIT 1` gain where they are rewritten as aggregates.
