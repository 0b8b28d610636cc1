# design-10: a later write of a batch used a schema without `USAGE`

Found by independent test, design-10.

**Symptom.** The write stored the result of a function in that schema. So did an argument of `EXECUTE`.

**Cause.** Both were bound without a listener.

**Fix.** A session's binder checks `USAGE` for them. The write leaves its set, and raises the error when it runs by itself.

**Test.** `SessionPrivilegeTest.refusesAFunctionWithoutUsageInALaterWriteOfABatch`.

**Cost.** None.
