# Privileges followed a name, and not a relation

Ids: clients-1, clients-8, leads-2, leads-6, leads-7, suspicions-6, suspicions-7. Found by independent testers (models).

## How it showed

- A role with `CREATE` ran `GRANT` on a dropped view in a `REPEATABLE READ` transaction. Its next view of that name became the superuser's, and read every table.
- `REASSIGN OWNED` in an old snapshot took over the superuser's rebuilt table.
- An uncommitted `GRANT` or `REVOKE` applied to another table that took the name.
- Under `REPEATABLE READ`, `REVOKE ... ON ALL TABLES`, `DROP OWNED` and `DROP ROLE` missed newer tables, and a new role of the same name inherited them.
- A rename or a drop undid a `REVOKE` for open `REPEATABLE READ` transactions.

## Cause

Lists are stored by relation name. Statements took names from the snapshot and lists from the newest state, and the commit compared each written
list by value with the snapshot's. Nothing said whether a name still denoted the same relation. The table id does not: `TRUNCATE` and rewrites change it, and views have none.

## Fix

- Each relation has an identity, the property `identity/NAME`, which moves with a rename. A relation of an earlier release has no such property, and its name serves as its identity; so nothing is migrated.
- Role and privilege statements resolve names and read lists in the newest state alone, which is read once per statement. The commit compares with that state, and with the identity.
  A name that denotes another relation in the snapshot gives 40001.
- `Authorizer` finds the newest list through the identity. If the relation is gone, so are the revocations, and a role that depends on the list gets 40001.
  A view must be readable by its owner in the snapshot and by its newest owner.
- A statement that searches all lists for a role must notice a list that starts to name the role before its commit. Each new mention of a role
  increments the property `references/ROLE`, and such statements require that count. Increments commute, so concurrent grants do not conflict.
  The statements are `DROP ROLE`, `DROP OWNED`, `REASSIGN OWNED` and `ALTER DEFAULT PRIVILEGES`.

## Tests

`SchemaRaceTest` has a test for each case, and `RelationIdentityTest` for relations of earlier releases, whose rename the first version mistook for a drop (also found as access-4).
`CatalogInterleavingTest` compares all pairs of 17 changes, at both isolation levels, with their serial orders; on the old code it finds clients-1, leads-2 and leads-6.
One run with 47 changes found nothing on the new code.

A stricter oracle, which demanded the order in which the statements ran, was wrong: a later `GRANT ... ON ALL TABLES` rightly misses an uncommitted table.

## Cost

- Three new kinds of `SchemaChange` in the metadata log (`IncrementProperty`, `RequireRelation`, `RequireDependents`), which earlier releases cannot read. No old entry changes its result.
- A `REPEATABLE READ` transaction of a role that is no superuser, and in no predefined group, gets 40001 for a table that was dropped after its snapshot.
- More pairs of concurrent statements conflict: for example an open `CREATE TABLE` and a change of its owner's role or default privileges.
- Each statement has more steps. While every step applied all earlier ones again, large transactions took two to five times as long; `SchemaOverlay` now applies each once.
  On one busy machine, one run each, in seconds:

| | Before | Reapplying | Now |
|---|---|---|---|
| 2,000 `CREATE TABLE` in one transaction | 15.2 | 27.6 | 11.5 |
| 1,000 `CREATE VIEW` in one transaction | 4.6 | 19.1 | 6.0 |
| `GRANT` on those 3,000 | 3.0 | 12.5 | 1.7 |
| 200 more `CREATE TABLE`, each committed | 3.5 | 7.8 | 4.5 |
| `DROP OWNED` of all | 17.1 | 79.1 | 2.7 |

## Faults of the first version

An independent tester (a model) found these.

- access-10: `GRANT` and `REVOKE ... ON ALL TABLES` also required that no relation was created, so a role that created ten views a second made them fail for good.
  Alone they need no such check, because they can be ordered before the creation. It moved to `ALTER DEFAULT PRIVILEGES`, which in the same transaction rules that order out
  (`commitsAChangeOfAllTablesBesideNewRelations`). `DROP OWNED` and `REASSIGN OWNED` still conflict with the role's own creations; revoke its `CREATE` first.
- access-8: every pair of table and grantee added two steps, so a grant to 400 users on 40 tables took 32 s. A transaction now compares or increments each key once (`PropertyCounterTest`).
- access-9: the privileges in a retained snapshot counted against the catalog's limit; see `retained_snapshots_tools-4.md`.

## Rejected without building

- One revision number for the whole catalog, with the gateway checking arbitrary predicates again after each conflict. It has no false conflicts,
  but a role that creates views in a loop could delay a `REVOKE` on another node without bound.
- A unique value instead of a counter for `references/ROLE`. A transaction's own write would hide a concurrent one from its later precondition
  (`detectsAConcurrentGrantAfterItsOwnGrant`).
