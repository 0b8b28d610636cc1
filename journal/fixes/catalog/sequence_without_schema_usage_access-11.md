# access-11: `nextval` and `setval` needed no `USAGE` on the schema

Found by independent test, access-11.

**Symptom.** A role advanced and reset a sequence after `REVOKE USAGE ON SCHEMA`.

**Cause.** A call checked only the sequence, since it could not tell a statement's name from that of a default.

**Fix.** The binder passes a `SequenceCheck` with each call; see [the decision](../../decisions/catalog/privileges_of_sequence_calls.md).

**Test.** `SessionPrivilegeTest.refusesANameInASchemaWithoutUsage`.

**Cost.** None.
