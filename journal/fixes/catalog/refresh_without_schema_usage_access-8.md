# access-8: `REFRESH` read a schema without `USAGE`

Found by independent test, access-8.

**Symptom.** A quoted function body read a table in a schema that the view's owner may not use.

**Cause.** The body was bound below a synthetic view, and `USAGE` is checked only outside views.

**Fix.** That of [design-1](refresh_as_superuser_design-1.md).

**Test.** `ExecutingRoleTest.refusesInARefreshWhatTheOwnerMayNotDo`.

**Cost.** None.
