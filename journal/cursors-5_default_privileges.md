# DROP OWNED kept default privileges (cursors-5), and a global REVOKE erased the owner's grant IN SCHEMA (cursors-6)

Found by an independent tester (a model). After `DROP OWNED BY r`, the later tables of `r` still got its default grants and revocations: the statement only removed `r` as a grantee. It now resets the role's list.

One list stores the default privileges of both scopes, so `ALTER DEFAULT PRIVILEGES REVOKE ... FROM r` also removed what `r` had granted itself `IN SCHEMA public`, and `r` got 42501 on its new table.
For the owner, the global scope now changes only `revokedOwnerPrivileges`, and the schema's scope only `grants`. A new relation gets their union, and a backup contains both.
Separate scopes for other grantees need a second stored list, and were not built: for them, a `REVOKE` in either scope removes the privilege.

Test: `OwnerPrivilegeTest`. Cost: a default grant of a role to itself that a released build stored counts as one `IN SCHEMA public`, because its scope was not recorded.

Open (swaps-5): after a default `REVOKE ALL` from the owner, its new tables have no privilege. PostgreSQL takes the empty list for the built-in default, and 1ab9eb4e ignored the statement.
Convoy does what the statement says, and the owner can grant them again. `known-issues/cursors-5_*.slt` show both differences.
