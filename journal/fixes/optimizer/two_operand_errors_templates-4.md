# templates-4: two outer operands with different errors failed a query

Found by an independent tester (a model), in the fix of [K17](errors_of_outer_operands_K17.md). A division by zero and an overflow on a row without a match failed the query.

**Cause.** The strict plan deferred only the operands that can raise the observed error, and its own error was final. The form with `WITH` had a second cause: the test of
whether a row reaches an operand in a join's condition ignored the correlation in the `WHERE` clause above that join.

**Fix.** The errors form four classes, each of which includes the previous ones. If a strict plan raises one of a later class, `StrictRetry` starts again with that class. Deferring
everything at once was not chosen: a real division by zero would then wait for a plan that may compare all pairs. The test now includes the enclosing conditions.

**Test.** `unreached_errors.slt`. **Cost.** One more execution for each further class that occurs.
