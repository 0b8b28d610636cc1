# K23: the last digit, and the differences that remain

Documented as limits; `cbrt` was confirmed by an independent tester (a model).

## Transcendental functions

Of 3,000 arguments, Java's result differed from PostgreSQL's for 1,547 in `cbrt`, 292 in `log`, 156 in `asin`, 94 in `atan`, 83 in `sinh`, and at most 10 in `exp`, `ln`, `power`, `sin` and `tan`.
PostgreSQL calls the C library, so `LibraryMath` does too. `ExpressionTest` compares them exactly.

**Cost.** A call takes 1 to 6 ns longer (`sin` 10 instead of 8, `cbrt` 15 instead of 9; a loop of five million on a busy machine). As in PostgreSQL, `cbrt(27)` is `3.0000000000000004` with
glibc, and machines with different C libraries can differ in the last digit.

## The precision of computed numerics

The binder derives a precision for `cost * 2` to choose its representation, and the protocol reported it. A result now has the modifiers that `CREATE TABLE AS` would keep (`ResultModifierTest`).

## Partial indexes of earlier releases

Such an index holds the rows that the old functions and parsers selected. `IndexDescriptor` now records a predicate version. A query does not read an older index whose predicate names a
changed function, or has a time literal in another form than ISO 8601 (`ChangedPredicateTest`). The test is on the text and errs towards reading the table. If the predicate no longer binds, a write
names the index to drop. Rebuilding such indexes at the upgrade was not chosen: it needs as much disk again, at a moment that the operator has not chosen.

## Not changed

| Difference | Why |
|---|---|
| Zone rules | They are data. PostgreSQL's differ between its own installations, and reading each machine's copy would let the nodes of one query disagree about a day. |
| `RANGE` frames with months, or days across a change of offset | The bound is not monotonic in the key. PostgreSQL moves its frame only forward, so its result depends on the preceding rows. Convoy's equals PostgreSQL's own correlated subquery. |
| `min` and `max` of equal values, such as `1 day` and `24:00:00` | Either is the extreme. Partial results are merged in any order, so no choice holds for aggregates. |
| No row order without `ORDER BY` | Rows are spread over shards and sorted within segments; SQL promises no order. |
| `text` for a printed row, `bigint` for `oid` | The values are PostgreSQL's. Its type names need composite and OID types, which are not implemented. |
| Numeric infinity from `extract`, some regular expression options and template fields | Not implemented, and refused with `0A000` |
| Queries that PostgreSQL rejects are answered | The answers are right, and programs of earlier releases may depend on them. PostgreSQL 16 accepts a subquery without an alias too. |
| A volatile, uncorrelated `WITH` query inside a correlated subquery | PostgreSQL keeps its rows between outer rows. Convoy follows the nested evaluation that its released manual promises for volatile subqueries, so a change would alter working programs. |
| Schema changes under a view | A view is stored as text, so the change is refused with `0A000` rather than altering its meaning. |
