# values-6: Six differences in domains, collations, `json` and `time`

Found by independent test, values-6.

**Symptom.** A literal beside an array of a domain skipped the domain; the column of `USING` took the other side's collation; titlecase letters had no case; the empty path kept white space; `percentile_cont` refused `time`; `VALUE` has the domain's collation.

**Cause.** Each rule was missing.

**Fix.** `DomainArrays` converts the untyped arguments of the array functions and operators, if the array is a column or a cast. The next four are corrected where they arose.
The collation of `VALUE` stays [open](../../decisions/sql/predicate_version_3.md#changes-that-were-left-out).

**Test.** `rare_values.slt`; `json_row_functions.slt`; `known-issues/values-6_collation_in_domain_check.slt`.

**Cost.** The result of a function changes: see [the predicate version](../../decisions/sql/predicate_version_3.md).
