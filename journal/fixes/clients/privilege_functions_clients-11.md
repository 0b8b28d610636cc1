# `has_table_privilege` denied privileges that exist

Id: clients-11. Found by an independent tester (a model).

**How it showed.** It returned false for a role given by OID and for `public`, false instead of an error for a misspelled role or privilege, and true for `WITH GRANT OPTION`.
`has_schema_privilege`, `has_database_privilege` and `pg_has_role` did the same.

**Cause.** The SQL definitions compared the first argument with member names only, and searched the last for a privilege's name.

**Fix.** They resolve the role and the object, validate the list of privileges, and match whole entries. Only owners and superusers have the grant option.

**Test.** `PrivilegeFunctionTest` compares 58 calls with PostgreSQL. **Cost.** Misspelled arguments now fail. The calls for 100 roles and 400 tables take 0.19 s instead of 0.14 s (the third run of each).
The first version tested membership in a nested subquery instead of a join, and an independent tester (a model) saw those calls exceed 10 s (access-6).
