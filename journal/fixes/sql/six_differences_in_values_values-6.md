# values-6: Six differences in domains, collations, `json` and `time`

Found by independent test, values-6.

**Symptom.** A literal beside an array of a domain skipped the domain; the column of `USING` took the other side's collation; titlecase letters had no case; the empty path kept white space; `percentile_cont` refused `time`; `VALUE` has the domain's collation.

**Cause.** Each rule was missing.

**Fix.** `DomainArrays` converts the untyped arguments of the array functions and operators, if the array is a column or a cast. The next four are corrected where they arose.
A [new check](../../decisions/sql/meaning_of_stored_definitions.md) is stored with the collation of the base type on each `VALUE`, which `pg_get_constraintdef` shows.

**Test.** `rare_values.slt`; `json_row_functions.slt`; `definition_collations.slt`; `BackupFidelityTest`.

**Cost.** The result of a function changes: see [the predicate version](../../decisions/sql/predicate_version_3.md).
