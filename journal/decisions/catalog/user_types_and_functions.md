# Enums, domains, collations and SQL functions

## Problem

The import turned an enum into `text`, which lost its order, and dropped the checks of a domain. `'MÜNCHEN' ILIKE 'münchen'` was false, and a shared
definition such as "late" had to be pasted into each query. A trial as a new user found all four.

## Decisions

The options were compared by what they would touch. None was built twice, so there are no timings of the rejected ones.

**Types and functions are `RelationDescriptor`s.** Owners, comments, locks, schema renames and backups then apply without new code. A function's name
in the catalog includes its parameter types.

**An enum value is a sparse sort key, and `SqlType` holds the labels.** Sorts, ranges, hashes and storage treat it as any long, and workers need no catalog.

| Option | Why not |
|---|---|
| Store the label | Every ordering operator needs a lookup, and `RENAME VALUE` rewrites and reshards the rows |
| Dense codes in order of creation | The smallest storage, but sorts, zone maps and range joins would all need a rank table |
| Keys 2^40 apart | 40 insertions into any gap, but 43 bits a value for eight labels |

Keys are 2^20 apart, which takes 23 bits for eight labels. Halving a gap allows only 20 additions before a last label such as `other`.
A step of at most 2^14 away from the unnamed neighbor allows 77 of those, and 14 in the worst order.

**Stored texts are normalized, and rewritten on a rename.** The binder already made time literals absolute. It now also writes `'label'::schema.type` and
`schema.function(`. Storing ids instead would need a translation in each place that prints a definition. The catalog editor refuses a definition whose copy
of an enum is outdated, which settles races between `CREATE TABLE` and `ALTER TYPE`. A text does not tell overloads apart, so views also have edges.

**A domain is a property of a column, not of `SqlType`.** Otherwise each comparison such as `type.equals(BOOLEAN)` would have to unwrap it. `WriteTarget` checks
domains beside table checks, so that COPY and prepared writes cannot miss them.

**A collation is a property of `SqlType`.** It must pass through subqueries, unions, aggregates and `CREATE TABLE AS`, as a length does. The expression factory
selects other functions for it, so no kernel knows collations.

**Functions are always inlined.** A call of a query is a scalar subquery with `LIMIT 1`, or a lateral one.

**An unenforced foreign key counts as dropped once its referenced key is gone.** Nothing relies on it, so no lock or precondition protects the other table.

## What failed

- `min`, `max`, `string_agg` and the set-returning functions first lost the collation, because they do not pass through the expression factory.
- A function with `OUT` parameters first returned no row for an empty query. PostgreSQL returns a row of NULLs.
