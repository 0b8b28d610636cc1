# drivers-7: long identifiers, and the names of `regclass` values

Found by an independent tester (a model). The fixed parts are in [suites-6_catalog_types.md](suites-6_catalog_types.md) and [values-8_array_element_types.md](values-8_array_element_types.md).

**Open: identifiers.** PostgreSQL cuts them to 63 bytes. Released builds have stored longer names of tables, columns and roles, also inside the text of views. Cutting
them in the lexer would make those unreachable, and a migration would merge names that share 63 bytes. Neither was built. So a long name stays whole, and its cut form is an unknown name.

**Open: `regclass`.** A name that is cast to it is a `bigint`. The binder prints the name where it sees the cast itself being printed. Behind a subquery, a grouping, `DISTINCT` or `UNION`
it sees only a column, and prints the OID. That needs OID types in the type system.

**Tests.** `known-issues/drivers-7_*.slt`, which are expected to fail.
