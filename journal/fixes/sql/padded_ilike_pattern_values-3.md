# values-3: Under `C.utf8`, `ILIKE` kept the padding of a `char(n)` pattern

Found by independent test, values-3.

**Symptom.** It matched no row.

**Cause.** Both operands were folded with their padding.

**Fix.** The pattern is converted to text.

**Test.** `rare_values.slt`.

**Cost.** The result of a function changes: see [the predicate version](../../decisions/sql/predicate_version_3.md).
