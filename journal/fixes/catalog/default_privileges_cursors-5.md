# DROP OWNED kept default privileges (cursors-5), and a global REVOKE erased the owner's grant IN SCHEMA (cursors-6)

Found by an independent tester (a model). After `DROP OWNED BY r`, the later tables of `r` still got its default grants and revocations: the statement only removed `r` as a grantee. It now resets the role's list.

One list stores the default privileges of both scopes, so `ALTER DEFAULT PRIVILEGES REVOKE ... FROM r` also removed what `r` had granted itself `IN SCHEMA public`, and `r` got 42501 on its new table.
For the owner, the global scope now changes only `revokedOwnerPrivileges`, and the schema's scope only `grants`. A new relation gets their union, and a backup contains both.

Test: `OwnerPrivilegeTest`. Cost: a default grant of a role to itself that a released build stored counts as one `IN SCHEMA public`, because its scope was not recorded.

For other grantees, a `REVOKE` in either scope still removed the grant of the other. The appended component `scopedGrants` now records their scopes, and `grants` stays their union,
so its readers are unchanged. A grant that a released build stored has no scope, and either `REVOKE` removes it: a guess would keep a privilege that its grantor had revoked.
A backup can only write such a grant as a global one, so a `REVOKE ... IN SCHEMA` that leaves a global grant sends a notice.

swaps-5: after a default `REVOKE ALL` from the owner, its new tables had no privilege. PostgreSQL takes an empty list for the built-in default, and now so does Convoy.

Test: `DefaultPrivilegeScopeTest`, which compares 200 random changes with PostgreSQL. Cost: one more stored map in each role's default privileges.
