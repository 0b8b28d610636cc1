# Corrected results of functions, and the definitions that store them

Six corrections change the value of an expression that a partial index may use: `ILIKE` with a `char(n)` pattern, a cast of `char(n)` to `bytea` or `json`,
a cast to `time[]`, the classes `upper` and `lower`, the empty JSON path, and a time in a gap of MSK.

| Option | Result |
|---|---|
| Keep predicate version 2 | An index could lack rows that its predicate now selects. |
| Version 3 only for the predicates that may have changed | Each write would match the predicate's text, and the catalog would depend on the migration code. |
| Version 3 for every new partial index | Chosen. It is the existing mechanism. |

Queries ignore an index of version 2 whose text may have such an operation (`ChangedPredicates`), and use all others. Until it is created again,
any partial index of version 2 receives the deletes of all rows, and not only of those that its predicate selects. That cost was not measured.
Release 0.3.0 treats version 3 in the same way, so no cluster version gates it.

## Changes that were left out

PostgreSQL fixes the collation of a body after `RETURN` at its definition (user-9), and gives `VALUE` in a domain's check the collation of the base type (values-6).
The manual of 0.3.0 says that an expression has `"C.utf8"` if an operand does, and checks were written for that: `VALUE ~ '^[[:alpha:]]+$'` has admitted `München`.
Under PostgreSQL's rule those rows could be neither updated nor restored. A correction must therefore tell old definitions from new ones, in the catalog and in both kinds of backup.
It was not attempted.
