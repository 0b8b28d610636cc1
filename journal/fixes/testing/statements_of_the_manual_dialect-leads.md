# dialect-leads: sentences of the manual that were not true

Found by an independent tester (a model), which ran the manual's statements.

| Symptom | Cause and fix | Test |
|---|---|---|
| `import` into a new table took `x,true` above `y,false` for a header, and so lost that row. | Any distinct fields with a letter counted as names. A boolean above booleans is now refused, unless another field is a name above typed values. | `BooleanHeaderTest` |
| `SET extra_float_digits = 0` gave 22023. | All values but 1 to 3 counted as invalid. PostgreSQL's -15 to 0 now give `0A000`. | `FloatDigitsTest` |

**Cost.** A real header such as `statement,true`, above only text and booleans, cannot be told from data. Its table must now be created first.

For the rest, the code is unchanged and the manual now describes it:

- A first row of only text, such as `Hamburg,DE`, cannot be told from a header.
- `1e3` stays text in a new table, because codes have that form too. `--round` does not round to an integer type. `varchar(n)` drops excess trailing spaces, as in PostgreSQL.
- Calls and derived tables reach the nesting limit earlier, and a change between `UNION` and `UNION ALL` adds a level.
- Missing overloads, `today` with a time, and `COMMENT ON` raise `0A000`.
- An expression in a `SELECT` without `FROM` has a fixed memory limit.
- `name` is `text`, `WITH NO DATA` has another command tag, and three privilege checks are stricter than PostgreSQL's.
