# SQLAlchemy could not reflect a table with an index

Found by an independent tester (a model).

**Symptom.** `read_sql_table` and the second `to_sql(if_exists="replace")` failed with an `AttributeError`. The test of pandas had passed
`index=False`.

**Cause.** `pg_index.indoption` and `indkey` were `smallint[]`. PostgreSQL has `int2vector`, which is printed as `0 0`, and whose subscripts start at
0, so `indkey[0]` was also wrong.

**Fix.** Both have a marked array type, which the binder prints with spaces and subscripts from 0. Plain text was no option: pgjdbc subscripts these
columns, and others unnest them.

**Test.** `clients/sqlalchemy_client.py`.

**Cost.** A result describes the columns as `text`. Array functions such as `generate_subscripts` were missed; see [apps-1](zero_based_vectors_apps-1.md).
