# K16: the error of a stored WITH query that no row reads

A documented limit, confirmed by an independent tester (a model): a `WITH` query with a `LIMIT`, a zero divisor and two readers in a `CASE` branch
that no row reaches raised 22012.

**Cause.** The strict plan gives each reader its own copy, and refused to if the copies could return different rows.

**Fix.** A second strict plan copies those too. It runs only after the first has failed, when the stored query's own error is the only speculated
one left. A copy that is reached then raises it again.

**Test.** `rewrite_semantics.slt`. **Cost.** A statement with a real error in such a query runs up to three times.

**What remains.** A volatile `WITH` query is not copied, since a second evaluation could succeed by chance and show two results. An error after the
first row has reached the client cannot be retried, because the rows of a second plan may come in another order; it is reported as an error, never
as a wrong result. The tester's three attempts to provoke that failed.
