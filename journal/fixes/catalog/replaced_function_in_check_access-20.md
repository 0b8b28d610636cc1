# access-20: a replaced function gave a check a side effect

Found by independent test, access-20.

**Symptom.** A subscription ran a role's `setval` as the superuser.

**Cause.** Side effects were refused only when a check or policy was created.

**Fix.** Each binding of a check or policy refuses them with `0A000`.

**Test.** `SessionPrivilegeTest.refusesAConditionWhoseFunctionHasGainedASideEffect`.

**Cost.** None.
