# The complete effect of a statement

Locks, guards and the record of reads each switched over the bound statement, and a `CASCADE` found further tables only while it ran.

| Option | Assessment |
|---|---|
| Add the missing cases to each switch | The next kind of statement is missed again |
| Lock each table when the executor reaches it | The statement cannot be bound again after a wait |
| Bind one `ALTER TABLE` for each table that loses a default or foreign key | The log's rules already remove those, and must not change |
| **Derive one `StatementEffects` from the bound statement** | Chosen. Its switch has no `default` |

`DropBinder` binds the alterations that dropped types and functions imply. `StatementEffects` adds the tables that lose a default, policy or foreign key,
and the sequences of dropped columns. The locks of `DROP`, `ALTER TABLE`, `TRUNCATE` and `DROP OWNED`, the checks for damage and for an outdated snapshot, and the record of reads use it.

**Cost.** A drop scans the catalog's tables a few times. Not measured. No format changes.
