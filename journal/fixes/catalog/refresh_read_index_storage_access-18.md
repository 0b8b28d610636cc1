# access-18: a superuser's `REFRESH` let a role read `convoy_index`

Found by independent test, access-18.

**Symptom.** A materialized view received the indexed values of a table that its owner may not read.

**Cause.** The check of that schema tested the session's role.

**Fix.** That of [design-1](refresh_as_superuser_design-1.md).

**Test.** `ExecutingRoleTest.refusesInARefreshWhatTheOwnerMayNotDo`.

**Cost.** None.
