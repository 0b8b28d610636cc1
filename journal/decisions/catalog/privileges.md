# Table privileges and role limits

## The problem

There were two kinds of role: readers of everything, and writers who could also drop everything. A role could undo its own
`DROP ROLE` or `REVOKE` by committing an `ALTER ROLE` that it had begun earlier, and a dropped superuser in a `REPEATABLE READ`
transaction could create a new one. No setting of an administrator bound a role.

## Conflicts and freshness

Both holes came from treating roles as unversioned properties. Every write of a property now carries the value that it replaces
(`RequireProperty`), and a change of roles or privileges also requires its author's role to be unchanged at commit.

A row write does not carry that condition. It would turn each commit into a schema change, which sends the schema to every node,
and PostgreSQL also lets such a transaction commit.

Under `REPEATABLE READ`, a statement of a role other than `convoy` reads the newest metadata once more. Checking only the newest
list was the first design, and is wrong: lists are keyed by name, so a role could recreate a dropped table and read the old one
through its snapshot. Both lists must now allow the access. The price is that a `GRANT` does not reach an open transaction.

## Where lists are stored

| Option | Result |
|---|---|
| In `TableDescriptor` | Changes a stored record that every plan also carries. Not built. |
| A property per table id | `TRUNCATE` and rewrites change the id, and views have none. Not built. |
| A property per name | Chosen. Create, rename and drop maintain it; a table without one belongs to `convoy`. |

Each changed property copies the schema, so a transaction of many changes is quadratic. On three one-core nodes of a loaded
machine: 400 roles in 1.5 s, `GRANT` on 602 tables in 0.4 s, `has_table_privilege` for all of them in 0.4 to 0.9 s. The check
is not visible in a key lookup: medians of 6.1, 5.0 and 5.7 ms for `convoy`, which skips it, and 5.3, 5.0 and 5.2 ms for a member
of a group, alternating.

## Compatibility

New roles could have kept reading everything, so that old scripts work unchanged. Then a forgotten `REVOKE` exposes every table,
so they start with nothing, as in PostgreSQL. Stored roles and those of old backups become members of the predefined groups.
`pg_write_all_data` could not keep the right to drop tables, which was the complaint, so `convoy_own_all_tables` has it.

## Temporary tables

They are ordinary sharded tables in a schema that only their session resolves. Keeping them in the coordinator's memory would
have saved replication, but needed a second write path and a size limit, and joins with them would not be distributed. Each node
drops the tables of its ended sessions, and of nodes that have left. Views are expanded without the temporary schema: otherwise
a temporary table would change what another role's view reads.

## Limits

A `SET` past a limit could be clamped with a warning, which would keep tools working that send `SET statement_timeout = 0`. It is
an error instead, because drivers hide warnings, and the statement would fail later for no visible reason.
