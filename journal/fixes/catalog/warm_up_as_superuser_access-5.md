# access-5: the warm-up repeated a role's query as the superuser

Found by independent test, access-5.

**Symptom.** The repeated query wrote a hidden value to a sequence, through the key of the role's open session.

**Cause.** A saved query had no role, and any statement could call the internal functions with any session's key.

**Fix.** A query is saved with its role and repeated as that role; one from an earlier release is skipped. Only the bodies of system functions may call
`convoy_call` and `convoy_sequence`.

**Test.** `QueryReplayTest.replaysAQueryWithThePrivilegesOfItsRole`, `SessionPrivilegeTest.refusesToActWithTheKeyOfAnotherSession`.

**Cost.** The disposable file `recent-queries` has a new component, at every cluster version. A query whose policy needs a custom setting is no longer repeated.
