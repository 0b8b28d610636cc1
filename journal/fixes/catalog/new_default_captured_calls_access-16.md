# access-16: a new default redirected stored calls to an older overload

Found by independent test, access-16.

**Symptom.** A policy called another role's function, and showed all rows.

**Cause.** A stored call takes the oldest exact match, and a replacement could make an older overload match.

**Fix.** A replacement that adds a default or a parameter name raises `0A000` if definitions call a newer overload whose calls it could match, as a rename does.
Preferring the match without defaults would redirect the calls that were stored in the opposite order.

**Test.** `SessionPrivilegeTest.refusesADefaultThatWouldCaptureStoredCalls`.

**Cost.** PostgreSQL accepts that replacement.
