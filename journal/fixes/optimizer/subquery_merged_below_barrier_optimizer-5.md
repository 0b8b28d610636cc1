# optimizer-5: a reader's subquery was merged into that of a policy

Found by independent test, optimizer-5.

**Symptom.** An error printed the text of a hidden row.

**Cause.** `AggregateCoalescing` moved an aggregate below any `Limit`, also below a barrier.

**Fix.** The rule stops at a barrier. `BarrierDepths` fails a statement with `XX000` if any rule moves an expression that can fail below one; see [the
decision](../../decisions/optimizer/checking_barriers.md).

**Test.** `RandomHiddenRowTest`, `BarrierDepthsTest`.

**Cost.** Such a query reads the subquery's table twice. Not measured.
