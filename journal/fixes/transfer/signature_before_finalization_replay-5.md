# replay-5: a restore stored a function body that no node could run

Found by independent test, replay-5. A regression of [N41](../../decisions/transfer/calls_by_signature.md).

**Symptom.** A backup of cluster version 5 was restored before `finalize-upgrade`, with status 0. A function raised 42725 on this build, and 42601 on 0.3.0.

**Cause.** The binder refused the signature of a call. A restore sets `check_function_bodies = off`, so the body was stored unbound, with its signature clause.

**Fix.** Below cluster version 5, `CREATE FUNCTION` raises 42725 if the text to be stored has such a clause. `restore` repeats the statement after the later objects,
and otherwise lists the function and its dependents as left out, with status 3. Finalize the target first to restore them.

**Test.** `StoredDefinitionUpgradeTest.restoresNoSignatureBeforeFinalization`, seen to fail first.

**Cost.** Before finalization, a body is parsed once more; not measured. A standard body that calls itself, or that is invalid and calls a user's function, is left out of such a restore too.
