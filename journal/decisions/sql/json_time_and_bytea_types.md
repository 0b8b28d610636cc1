# json, jsonb, time and bytea

## Problem

The four types raised `0A000` (issue 36, item 2). `jsonb` must be a key everywhere, although `1.0` equals `1` and its order is
not that of any text, and a filter on a field must be as fast as DuckDB's.

## Options

| Representation of `jsonb` | Assessment |
|---|---|
| Boxed trees in `ObjectVector` | A scan allocates a tree per row. Not built. |
| Bytes in `TextVector` | Dictionaries, prefix codes, radix sorts and equality paths assume that bytes decide order and equality. Each would need a guard, and a missed one is a wrong answer. Not built. |
| Bytes in a sibling class, `BinaryVector` | Chosen. Copying, sizes and codecs use the common `BytesVector`. Order and equality fall back to `compareRows` and `hashRow`. |

`Jsonb` describes the encoding. Scalars keep their text, so `->>` is a copy, and containers have offset tables, so a key is a binary search.
`bytea` shares `BinaryVector`. `json` is text, and the binder refuses to compare it. `time` is a long.

- The operators `+` and `-` of `time` and `jsonb` get other names in plans (`Overload.withCanonicalName`), because the optimizer's rules for those symbols assume arithmetic.
- Rows have no type with field names, so `JsonCalls` converts them while binding, and splits `json_each` into two set functions that advance together.
- Accumulators have no session, so the binder converts `timestamptz` arguments of JSON aggregates first.

## Measurements

10 million documents with six top-level fields and about 140 characters. One node with 4 GB, and DuckDB 1.5.1 with a `JSON` column in memory,
on the same four cores of a shared machine. Medians of seven runs with different constants.

| Query | Convoy | DuckDB |
|---|---|---|
| Filter by one text field, and group by another | 0.30 s | 1.08 s |
| Filter by an integer field, group by a nested field, and average a third | 1.65 s | 3.98 s |
| Group by `payload -> 'kind'` | 0.44 s | 0.99 s |

## Done

Everything in `docs/json.md`, and the rows for times, bytes and encodings in `docs/functions.md`. `json_functions.slt`, `json_keys.slt` and
`time_and_bytea.slt` are recorded from PostgreSQL 15. Checked once on three nodes with 1,500 random rows, without a committed test: order,
containment and correlations; `COPY` in three formats, byte for byte; binary parameters and results; import of a dump and of Parquet; backup, restore and restart.
One row differed: PostgreSQL's `json #>> '{0,-1}'` returned the first element of an array, apparently counting from the end of an earlier array at that depth. That is not imitated.

## Remaining

- The section "Not implemented" of `docs/json.md`; `timetz` and `current_time`; columns of `time(p)` below 6.
- Segments neither compress `jsonb` nor keep block ranges for it or for `bytea`.
- The builders of `jsonb` write text and parse it. Casts of extracted fields to numbers are boxed, as are extractions with a variable key.
- `json_agg(DISTINCT row)` compares the rows' JSON text. A cast of an array of timestamps to `time[]` does not turn infinity into NULL.
- Two untyped operands of `@>` are taken as `jsonb`, where PostgreSQL raises `42725`.
- The types are in neither the history check nor the random query generator. Grouping, joining and sorting 2 million documents (440 MB) by the whole value gave correct counts on a 768 MB node, but no test forces a spill.
