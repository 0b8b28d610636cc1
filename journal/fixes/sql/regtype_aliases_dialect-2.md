# A `regtype` did not equal another spelling of its type

Found by an independent tester (a model).

**Symptom.** `pg_typeof(1) IN ('int4', 'int8')` was false, `to_regtype('int')` NULL, and `pg_typeof(1) = 'integer'::regtype` raised 42883.

**Cause.** `pg_typeof` and `oid::regtype` are `text`, and `to_regtype` knew only the names in `pg_type`.

**Fix.** `TypeAliases` gives a literal its canonical spelling where it is compared with such a call or cast, or is converted to `regtype`.

**Open.** A `regtype` behind a subquery or in `= ANY`, a name from a column, and a name such as `_int4` are still compared as text.
A full fix needs OID types, as for [drivers-7](identifiers_and_regclass_names_drivers-7.md).

**Test.** `regtype_aliases.slt`; `known-issues/drivers-7_regtype_behind_subquery.slt`.

**Cost.** None.
