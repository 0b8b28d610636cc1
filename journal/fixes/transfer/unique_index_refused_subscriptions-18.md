# subscriptions-18: CREATE UNIQUE INDEX on a subscribed table raised 55000

Found by independent test, subscriptions-18.

**Symptom.** The manual says that the tables can be indexed.

**Cause.** A unique key rewrites the table. The guard and the commit both refused every rewrite.

**Fix.** The guard accepts a rewrite that keeps the rows, the columns and the primary key. It requires the table's subscription entry as a precondition, which exempts the table at the commit.

**Test.** `SourceChangeTest.acceptsUniqueKeyButNoOtherRewrite`.

**Cost.** A new rule of the metadata log, so it needs cluster version 5.
