# K17, suites-2: an operand of a correlation failed on rows that are never compared

K17 was a documented limit: `r.weight = 1000 / o.count` raised 22012 although the inner table was empty. An independent tester (a model) found suites-2:
the condition of a join with a lateral subquery overflowed on a row that the subquery's filter removes.

**Cause.** Both expressions become join keys, which are computed for all rows of one input.

**Fix.** Both are resolved by the strict plan, so other statements pay nothing. `OuterOperandErrors` makes a failing outer operand NULL, and first tests the
outer rows for which it fails with `EXISTS` on the subquery's other conditions; a match raises the error. Making the comparison a residual would be simpler, but
a real error would then appear only after comparing all earlier pairs. An overflowing conjunct of a join with correlated rows does become a residual.

The first version raised the error in a filter of its own. On one shard, a semi join removed the row with the NULL operand before that filter ran, so the
error was lost. The operand is now a column that depends on the check.

**Test.** `rewrite_semantics.slt`, and the failing operands of `RewriteGenerator`.

**Cost.** A statement that has such an operand runs twice after a real data error. An operand that can only overflow counts only after an overflow.

**Rows that the test cannot copy.** These are volatile rows, and those of a recursion, of a stored `WITH` query of the same subquery, or of two further levels of subqueries. There the strict
plan does make the comparison a residual, and may compare all pairs (`unreached_errors.slt`).

**bounds-3.** The first version also hid the only equality. An independent tester (a model) showed that an unrelated error then made the strict plan compare all pairs of both tables, where 1ab9eb4e took
0.1 s. That equality now stays a key (`StrictPlanKeyTest`).

**The operand of such a key.** A last strict plan, which runs only if the others have failed, also copies stored `WITH` queries and nested subqueries into the test, up to 100 plan nodes.

**What remains.** The only key inside a recursion (`known-issues/K17_only_key_in_recursion.slt`), or above a larger plan. Volatile rows are still not copied, since the copy could be
empty when they are not; the three such queries that were tried are answered. An error after the first row remains too; see [K16](errors_of_stored_queries_K16.md).

**Later.** [Errors as values](../../decisions/optimizer/errors_as_values.md) replaced this mechanism. The open cases are regression tests in `error-values/`.
