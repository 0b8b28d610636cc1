# reports-10: A cast of text to an array of a `varchar(n)` domain truncated the elements

Found by independent test, reports-10.

**Symptom.** `'{OSL,BERGEN}'::port_code[]` gave `{OSL,BER}`.

**Cause.** It was bound as an explicit cast to `varchar(n)[]`.

**Fix.** The text is read without a length, and assigned to the type, as for [user-7](truncated_domain_parameter_user-7.md). A cast from another array still truncates, as in PostgreSQL.

**Test.** `domain_input.slt`.

**Cost.** Not measured. No format changes.
