# suites-6, suites-8, drivers-7, K23, K66: names, formats and messages

Found by independent testers (models), except K23 and K66, which were documented.

| Symptom | Cause | Fix |
|---|---|---|
| A cast to `"char"` or `name` kept the whole text | Both were aliases of `text` | The casts truncate. A non-ASCII `"char"`, a cast to it from an integer and a column of that type raise `0A000`. |
| `'t'::regclass` printed its OID | The cast gives a `bigint` | A result column, a cast to text, `concat`, `format` and the concatenation operator print the name. Elsewhere that needs OID types. |
| `quote_ident('select')` and `%I` added no quotes | No list of key words | The words that `pg_get_keywords()` of PostgreSQL 15 restricts are quoted. |
| `format('%*s')` raised 22023, `SET (a, b) = ROW(n.*)` 42601 | Not implemented | Implemented |
| Valid rare dates and intervals raised 22007, and `substring(s FOR n FROM i)` 42601 | Not implemented | The spellings raise `0A000` (`RefusedInputTest`), and `substring` works. |
| A binary numeric with a digit above 9999, or an array of negative length, was accepted | No check | 22P03 |
| An error quoted a value of 20 MB | Each message was built from the whole value | `SqlException` keeps the first and last 1,000 characters of a message above 8,192. |

**Test.** `single_values.slt`, `LongValueTest`. **Cost:** `CREATE TABLE` with a `"char"` column fails; existing columns are `text` and stay so.

What remains of drivers-7 is in [identifiers_and_regclass_names_drivers-7.md](../sql/identifiers_and_regclass_names_drivers-7.md).
