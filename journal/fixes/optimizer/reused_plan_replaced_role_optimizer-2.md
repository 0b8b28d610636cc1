# optimizer-2: a reused plan took `current_user` from a custom setting

Found by independent test, optimizer-2.

**Symptom.** A role read the rows of any other under the policy `owner_name = current_user`.

**Cause.** That of [optimizer-1](reused_plan_replaced_expression_optimizer-1.md): the inputs of the two bindings had different indexes.

**Fix.** The same.

**Test.** `SessionInputTest.keepsTheRoleOfAPolicyApartFromTheSettings`.

**Cost.** None.
