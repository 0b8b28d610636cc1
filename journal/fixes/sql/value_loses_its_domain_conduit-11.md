# conduit-11: a value lost its domain, and a call took the overload for the base type

Found by independent test, conduit-11.

**Symptom.** `to_kg(weight)` gave 2 instead of 2000 if `weight` came from a `WITH` query or `coalesce`.

**Cause.** A domain is a mark on an expression instance, which only table columns and casts set.

**Fix.** `DomainValues` derives the mark by PostgreSQL's rules, for `WITH`, subqueries in `FROM`, `VALUES`, grouping keys, window functions, `RETURNING`, `coalesce`, `CASE`, set operations, arrays, aggregates, and the parameters and results of functions. A stored view whose argument now has its domain takes the overload for that domain, even a later one.

Open, and not tried: a parameter of a prepared statement reaches the binder as a constant of the base type. The merged column of a `FULL JOIN ... USING` has the base type too.

**Test.** `domain_results.slt`; `known-issues/conduit-11_parameter_loses_domain.slt` shows the open part.

**Cost.** Not measured. A statement without a domain only tests that its map of marks is empty.

**A regression.** The fix marked an upsert's proposed row with its domains, so the elements of an array were no longer checked. `upsert_row_order.slt` showed that, and the check now removes the mark.
