# A view over a copy replaced a table without a conflict

Found by an independent tester (a model).

**Symptom.** A transaction copied a table, renamed it, and gave its name to a view over the copy. A concurrent write also committed, and the view
lacked it.

**Cause.** The fix of [K8](table_replacement_K8.md) looked for the name among tables only.

**Fix.** A view with the name counts too.

**Test.** `TableReplacementTest.treatsAViewThatTakesTheNameAsAReplacement`.

**Cost.** None. A copy that passes through the client is still not recognized as one.
