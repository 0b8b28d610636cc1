# drivers-7: long identifiers, and the names of `regclass` values

Found by an independent tester (a model). The fixed parts are in [catalog_types_suites-6.md](../catalog/catalog_types_suites-6.md) and [array_element_types_values-8.md](array_element_types_values-8.md).

**Open: identifiers.** PostgreSQL cuts them to 63 bytes. Released builds have stored longer names of tables, columns and roles, also inside the text of views. Cutting
them in the lexer would make those unreachable, and a migration would merge names that share 63 bytes. Neither was built. So a long name stays whole, and its cut form is an unknown name.

Cutting only new names was considered too. A backup of such a release would then restore other names, and programs that use the long name would find no table.

**`regclass`.** A name that is cast to it is a `bigint`, and printed its OID behind a subquery, a view, a grouping, `DISTINCT` or `UNION`. The type of that `bigint` now carries a mark (`ObjectNames`), by
which a result column and a conversion to text print the name (`object_names.slt`). So does the result of `to_regclass`. A program that read the number casts to `oid`, as in PostgreSQL.

Another tester found (bounds-5) that `min`, `max` and `nullif` kept the mark, and that a text column received the OID. The former return the OID again, and the latter raises `0A000`.

`RETURNING to_regclass(...)` printed the OID too, and now prints the name (`regclass_in_returning.slt`).

**Open: arrays and tables.** Both drop the mark, and show the OID; and an integer that is cast to `regclass` is the text of its name. Refusing such arrays would break `oid = ANY (ARRAY['t'::regclass])`.
A full fix needs OID types in the catalog and the protocol.

**Tests.** `known-issues/drivers-7_*.slt`, which are expected to fail.
