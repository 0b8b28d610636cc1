# clients-16: a new role sees the statements of a dropped role of the same name

Found by an independent tester (a model).

**Symptom.** After `DROP ROLE` and `CREATE USER` with one name, the query log showed the dropped role's statements with their literals.

**Cause.** Logs, sessions, signals and the pages compared names.

**Fix.** All of them compare a `RoleIdentity`: the name and the id. The id alone would not do, because the roles of 0.1.0 all have the id 0.

**Test.** `StatusPageTest.hidesTheStatementsAndSessionsOfADroppedRoleFromItsNamesake`.

**Cost.** None.
