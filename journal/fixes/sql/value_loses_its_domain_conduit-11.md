# conduit-11: a value lost its domain, and a call took the overload for the base type

Found by independent test, conduit-11.

**Symptom.** `to_kg(weight)` gave 2 instead of 2000 if `weight` came from a `WITH` query or `coalesce`.

**Cause.** A domain is a mark on an expression instance, which only table columns and casts set.

**Fix.** `DomainValues` derives the mark by PostgreSQL's rules, for `WITH`, subqueries in `FROM`, `VALUES`, grouping keys, window functions, `RETURNING`, `coalesce`, `CASE`, set operations, arrays, aggregates, and the parameters and results of functions. A stored view whose argument now has its domain takes the overload for that domain, even a later one.

A merged column of `JOIN ... USING` has the domain that both sides have.
The value of a prepared statement's parameter has the base type, so `DomainParameters` writes a cast to the domain's id into the statement's text, which is also the key of reused and remote plans.
It does so only if the statement calls `pg_typeof`, or a name that has an overload with a domain parameter.

**Test.** `domain_results.slt`; `StoredTextTest.selectsTheOverloadForTheDomainOfAParameterOrMergedColumn`, which failed without the fix.

**Cost.** Not measured. A statement without a domain only tests that its map of marks is empty.

**A regression.** The fix marked an upsert's proposed row with its domains, so the elements of an array were no longer checked. `upsert_row_order.slt` showed that, and the check now removes the mark.
