# K16: the error of a stored WITH query that no row reads

A documented limit, confirmed by an independent tester (a model): a `WITH` query with a `LIMIT`, a zero divisor and two readers in a `CASE` branch
that no row reaches raised 22012.

**Cause.** The strict plan gives each reader its own copy, and refused to if the copies could return different rows.

**Fix.** A second strict plan copies those too. It runs only after the first has failed, when the stored query's own error is the only speculated
one left. A copy that is reached then raises it again.

A volatile `WITH` query is not copied, since a second evaluation could succeed by chance and show two results. In a third strict plan, each of its readers raises the
observed error when it is reached (`FailingSpools`). If none is, the result does not depend on the stored rows.

**Test.** `rewrite_semantics.slt` and `unreached_errors.slt`. **Cost.** A statement with a real error in such queries runs up to four times.

**What remains.** An error after the first row has reached the client cannot be retried, because the rows of a second plan may come in another order; it is reported as an error, never
as a wrong result (`known-issues/K16_error_after_first_row.slt`). The coordinator withholds up to 4 MiB, so that query was answered with 200,000 rows and failed with 500,000.
A fix must either store every result of a query with a subquery before sending it, which ends streaming, or run only strict plans, which may compare all pairs.

**Later.** [Errors as values](../../decisions/optimizer/errors_as_values.md) replaced this mechanism. The open cases are regression tests in `error-values/`.
