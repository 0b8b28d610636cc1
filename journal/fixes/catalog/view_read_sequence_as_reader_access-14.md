# access-14: a view read a sequence with the privileges of its reader

Found by independent test, access-14.

**Symptom.** `SELECT` on the view did not suffice.

**Cause.** After the binder had checked the view's owner, the call checked the session's role.

**Fix.** The binder passes a `SequenceCheck` with each call; see [the decision](../../decisions/catalog/privileges_of_sequence_calls.md).

**Test.** `SessionPrivilegeTest.usesTheSequencesOfDefaultsAndViewsAsPostgresDoes`.

**Cost.** None.
