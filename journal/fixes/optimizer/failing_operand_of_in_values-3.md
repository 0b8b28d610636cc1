# values-3: IN and NOT IN compared all pairs if the outer operand could fail

Found by an independent tester (a model). `reference::integer NOT IN (SELECT ...)` did not finish on 400,000 rows.

**Cause.** A mark join hashes no test that can fail, because hashing evaluates the operand even if the subquery is empty.

**Fix.** The join hashes `try(operand)`. A failed operand is NULL, so the mark is NULL exactly if the subquery has a row, and only then is the error raised.

**Test.** `DocumentedBoundsTest`, and the failing operands of `RewriteGenerator`. **Cost.** The operand is evaluated again where the mark is NULL.

**What remains.** An equality that can fail is still no key of a join that has another key. It is slow if that key has few values, but users rely on one
key to protect a cast in another. Hashing `try(cast)` there would hide the error of a pair that is compared, and
speculating that it does not fail would break large results. Neither was built.

**Later.** [Errors as values](../../decisions/optimizer/errors_as_values.md) replaced this mechanism. The open cases are regression tests in `error-values/`.
