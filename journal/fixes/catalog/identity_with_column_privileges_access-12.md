# access-12: a role with `INSERT` on some columns could not use an identity column

Found by independent test, access-12.

**Symptom.** The insert raised `42501` for the sequence.

**Cause.** Every call on an identity's sequence was allowed by a privilege on the whole table, and by nothing less.

**Fix.** The binder passes a `SequenceCheck` with each call; see [the decision](../../decisions/catalog/privileges_of_sequence_calls.md). The default of an
identity column needs no privilege.

**Test.** `SessionPrivilegeTest.usesTheSequencesOfDefaultsAndViewsAsPostgresDoes`.

**Cost.** As in PostgreSQL, a direct `nextval` or `currval` on that sequence needs a privilege on it.
