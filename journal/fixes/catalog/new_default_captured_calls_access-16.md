# access-16: a new default redirected stored calls to an older overload

Found by independent test, access-16.

**Symptom.** A policy called another role's function, and showed all rows.

**Cause.** A stored call took the oldest exact match, and a replacement could make an older overload match.

**Fix.** A stored call has [the id of its function](../../decisions/catalog/references_by_id.md). While a definition still calls a newer overload by name, as before `finalize-upgrade`, such a replacement raises `0A000`.
Preferring the match without defaults would redirect the calls that were stored in the opposite order.

**Test.** `SessionPrivilegeTest.keepsStoredCallsWhenAnOverloadGetsADefault`, `StoredTextTest.tellsTheOverloadsOfEachKindOfDefinitionApart`, `StoredDefinitionUpgradeTest`.

**Cost.** As in PostgreSQL, the printed form of such a call is ambiguous.
