# user-9: Four differences in casts, whole rows and collations

Found by independent test, user-9.

**Symptom.** A `char(n)` lost its padding in a cast to `bytea` or `json`; `alias.*` of a scalar function was a row; a cast checked a value of its own domain again; a body after `RETURN` takes the collation of its argument.

**Cause.** The cast read the stripped text, and `addChecks` ignored the domain of the operand. The body is inlined with its arguments as they are.

**Fix.** The cast pads the text, and skips the checks for an operand of the same domain. An assignment still checks it, so that no NULL is stored. For the row see [reports-4](star_of_scalar_function_reports-4.md).
The parameters of a [new function](../../decisions/sql/meaning_of_stored_definitions.md) have the collation of their type, and its result that of the arguments.

**Test.** `rare_values.slt`; `domain_input.slt`; `definition_collations.slt`; `BackupFidelityTest`; `Format4Test`.

**Cost.** The result of a function changes: see [the predicate version](../../decisions/sql/predicate_version_3.md). A function has a new field from cluster version 5 on.
