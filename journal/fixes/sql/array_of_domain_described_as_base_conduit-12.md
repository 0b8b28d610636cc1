# conduit-12: an array of a domain was described as an array of its base type

Found by independent test, conduit-12.

**Symptom.** node-postgres read an array of a `numeric` domain as floating-point numbers, and lost digits.

**Cause.** `RowDescription` took its OIDs from `SqlType`, which has no domain.

**Fix.** `BoundQuery` carries the domain's OID for such a column. The statement's first description decides both `RowDescription` and the element type of a binary array. A batched write with `RETURNING` that the client has not described still names the base type.

`ARRAY(SELECT ...)` lost its domain when `PlanBuilder` added the subquery, which now keeps the domain of each expression.

**Test.** `DomainParameterTest.describesAnArrayOfADomainAsItsOwnType`, whose subquery case failed without that.

**Cost.** As with PostgreSQL, a driver that does not know the type returns the array as text.
