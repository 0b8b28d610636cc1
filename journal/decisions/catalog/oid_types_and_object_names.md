# Real OID types, and where their names come from

Closes drivers-7 (except the long identifiers), dialect-2, dialect-3, dialect-4, and the types of K23.

## Problem

`oid` was a `bigint` with a special precision. A `regclass` was a marked `bigint` if it came from a name, and `text` if it came from a number.
Each construct that dropped the mark printed an OID, and the two forms could not be compared. Six files in `known-issues` showed this and the related
gaps. An OID was a hash of the relation's name, so a rename changed it.

## The names of an OID alias

The kinds are plain `TypeKind` constants over the existing vectors. The design question was how a worker or the protocol finds a name.
The options were compared by reading the code; only the last was built.

| Option | Result |
|---|---|
| A subquery on `pg_class`, as before | Needs a second mechanism for arrays, parameters and `COPY FROM`, and turns the result's type into `text` |
| The value carries its name | A stored value would keep the name from before a rename. |
| Names in `EvaluationContext` | Sampling, index predicates and remote scans evaluate with the default context, and three cache keys hold only its time zone. Each could give a stale or missing name. |
| The cast becomes a call with the directory as a constant | Chosen. Plans, caches and workers need no change. The protocol and `COPY` use the same `ObjectDirectory`. |

The cost is a constant that grows with the number of relations, in the plans that convert between names and OIDs row by row. A literal is resolved by the binder.

## Zero-based arrays

An array value has no lower bound. Adding one would change a stored format and the equality of constants, so the bound is part of the type.
`coalesce(proallargtypes, proargtypes::oid[])` mixes both bounds and is too common to refuse; its type allows `unnest` and `ANY`, and raises `0A000` where the bound matters.

## Views of earlier releases

PostgreSQL's casts alone would invalidate stored views such as `SELECT upper(pg_typeof(x))`, so an OID is also a number and an alias also text.
Of 18 such views made by `8e48acdc`, three change, each to PostgreSQL's result: `CASE ... 'table' ELSE relkind END` is a `"char"` and gives `t`,
`indkey::int2[]` prints its bounds, and `coalesce(pg_typeof(x), 'none')` fails. Stored columns keep their types, `bigint` and `text`.
A column that `LIKE pg_index` copied is now printed as the `smallint[]` that its definition names.

## Primary keys

The name is an appended component of `TableDescriptor`, and null for `TABLE_pkey`, so other descriptors keep their bytes. An error travels as text, and the
protocol read the table's name from the key's; a key with another name now adds `of relation "t"` to the message. `CREATE TABLE`, `VIEW` and `INDEX` do not
check their names against keys, because a backup of an earlier release may hold such a pair.

## The other catalogs

Every served relation was compared with PostgreSQL 15 by column on one schema; `CatalogTest` keeps the comparison. Besides the known issues it corrected:
`reltuples` of 1000 without statistics, catalog tables listed as views with user OIDs, system views without columns, defaults and `NOT NULL` on index columns,
one operator class for all types, unquoted roles in access control lists, NULL `nspacl` and `datacl`, nine key words of 460, temporary tables in `public`, and
missing row types, `NOT NULL` constraints and routines.

The rows of `pg_proc`, `pg_type`, `pg_opclass` and the key words are resources with PostgreSQL's values. Deriving `pg_proc` from the function table was rejected:
templates have no list of signatures, and drivers need PostgreSQL's OIDs. `CatalogTest` fails if a function resolves without a row, or the reverse.
