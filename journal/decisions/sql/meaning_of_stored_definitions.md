# Correcting the meaning of new definitions only

Three differences from PostgreSQL lie in what a stored definition means: the collation of a parameter after `RETURN` (user-9), that of `VALUE` (values-6),
and whether the row of a table with one column is a scalar (values-8). Checks were written for the rules of 0.3.0: `VALUE ~ '^[[:alpha:]]+$'` has admitted `München`.

| Option | Result |
|---|---|
| Apply PostgreSQL's rules to all definitions | Stored rows could be neither updated nor restored. |
| Rewrite the old definitions at the upgrade and in each restore | Not built. It needs a catalog migration, and a converter for each kind of backup. |
| Write the rule into the text of a new definition | Chosen for domain checks. It needs no format, and nodes of 0.3.0 agree. Only a domain whose collation differs from its base type's is affected. |
| The same for functions | Not built. It would change the text of every body with a text parameter, and the result would lose the collation of the arguments. |
| Store flags with a function | Chosen (`FunctionDescriptor.Traits`), from cluster version 5 on. |

A backup has the stored text, and states the flags as `SET` options. `restore` sets `convoy.keep_argument_collation`, so a definition without them keeps the old rule, whichever release wrote the backup.

## Why the old definitions stay as they are

For four bugs, release 0.3.0 stores the same definition for two statements that differ in PostgreSQL, so any conversion breaks one of them.
Each pair below gave equal rows in `convoy.definitions` on 0.3.0, and these results on PostgreSQL 15.

| Bug | Statements | PostgreSQL |
|---|---|---|
| conduit-2 | `f(text_value)` and `f(text_value::code)`, for a `varchar(1)` domain | 22001, and a truncated value |
| conduit-3 | `RETURNS SETOF lanes` and `RETURNS TABLE (a int, b int)`, after `a` is dropped and added | The new `a`, and the values of `b` |
| values-8 | `RETURNS SETOF tags` and `RETURNS TABLE (name text)` | A row, and a scalar |
| design-16 | `DEFAULT currval('s')` under two search paths that each have `s` | The two sequences |

The definitions of user-9 and values-6 can be recognized. But their stored rows have passed the old rule, and the new one would refuse them in every update and restore.
`StoredDefinitionUpgradeTest` has an expected failure for each of the six.

## Imports

`import` sets `convoy.keep_argument_collation` too, unless the dump shows that the database's default collation is `C`. Under any other default, PostgreSQL's `VALUE` knows all letters, so the old rule is the nearer one.
