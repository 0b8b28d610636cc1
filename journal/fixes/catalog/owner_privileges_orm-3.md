# REVOKE from an owner was ignored (orm-3), and a former owner kept its grants (orm-9)

Found by an independent tester (a model). `AccessControlList` gave the owner every privilege whatever its grants said, and `withOwner` left the grants as they were.

A list now has the appended component `revokedOwnerPrivileges`. Reading the owner's entry in `grants` as its privileges was rejected: in a list of a released build,
`GRANT SELECT ... TO owner` would then have removed all others. A new owner gets the old one's privileges and keeps its own, as in PostgreSQL.
An owner without privileges may still analyze its table, and sees it in `information_schema`.
`ALTER DEFAULT PRIVILEGES IN SCHEMA ... REVOKE` leaves the owner's privileges, as PostgreSQL does. Backups contain the `REVOKE`, and `restore` undoes one that the target's default privileges add.

Test: `OwnerPrivilegeTest`, which compares with PostgreSQL 15. Cost: one more stored layout. A `REVOKE` that an earlier build ignored left no trace, and must be repeated.
