# stress-10: a filter of 60,000 conjuncts ignored its timeout

Found by an independent tester (a model). The error 57014 came 9 to 12 s late.

**Cause.** Neither the compilation of an expression nor its evaluation on one batch checked for cancellation, and the optimizer runs both on a sample.

**Fix.** Every 61st node that `ExpressionCompiler` compiles checks then, and before each evaluation. That covers `OR`, `CASE` and select lists too.
`SampleEstimator` checks once per conjunct.

**Test.** `LongExpressionTest`. **Cost.** None for an expression of up to 60 nodes.
