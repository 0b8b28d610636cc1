# access-2: below a view, the function of a policy ran as the view's owner

Found by independent test, access-2.

**Symptom.** A reader of a view saw the rows of all tenants, because the policy's function read a table with the owner's policies.

**Cause.** A null `enclosingView` meant both "the caller" and "the text of a policy", and `PolicyBinder` replaced it by the outer view.

**Fix.** `BindingContext.readingView` names the role, and `enclosingView` only resolves names. The wrappers of the listener and of the policies are gone.

**Test.** `ExecutingRoleTest.runsTheFunctionOfAPolicyBelowAViewAsTheReader`.

**Cost.** None.
