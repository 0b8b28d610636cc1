# Five silent differences of the parser and binder

Found by an independent tester (a model).

**Symptom.** `ORDER BY name COLLATE "C"` sorted by a result column called `name`. `1_000_000` was 1 with an alias. `char 'abc'` was `a`. `g` of
`generate_series(1, 1) g(x)` was the row `(1)`. Under `ROLLUP (current_date)`, an expression over that key saw no NULL.

**Cause.** The parser dropped `COLLATE`, let a name follow a number directly, and took the key word `char` for the type `"char"`. The binder treated
every item of `FROM` as a row, and matched no key that folds to a constant.

**Fix.** Each now follows PostgreSQL. A stored view with such a number is parsed as before, and `restore` inserts a space. A collated name that only
the result has still denotes that column.

**Test.** `parser_values.slt`, `NumberSuffixesTest`.

**Cost.** A program that writes `SELECT 5kg` must add a space. An expression over an immutable constant key, such as `1 + 1`, sees NULL too, where
PostgreSQL 15 folds it first.
