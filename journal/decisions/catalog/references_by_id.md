# References of stored definitions by id

A stored text named its types and functions. The catalog found those names by a regular expression, and a rename edited them. A name does not tell overloads apart, and the search
cannot see a name inside a literal such as `'status'::regtype`. This continues [stored texts across renames](stored_texts_across_renames.md).

| Option | Assessment |
|---|---|
| Store the bound expression | Freezes the optimizer's records, and needs a printer for plans |
| A record of offsets and ids beside each text | Six kinds of definition pass their text on as a string, through `LIKE`, renames of columns and changes of types. Each of these would have to move the offsets |
| The gateway binds all definitions at each rename, and stores new texts | Needs no new format, but no name denotes one of two overloads that differ only in their defaults |
| Keep the names, and add the id in a comment | The lexer drops comments, and the catalog would still edit the text |
| **The binder writes the id into the text** | Chosen |

From cluster version 5 on, a call is stored as `pg_id_7.cost(`, a type as `::pg_id_8.status`, and a literal of `regtype`, `regproc`, `regprocedure` or `regnamespace` as `pg_oid_8.regtype()`.
No user's schema starts with `pg_`, so no entry of a released build has such a name, and the rules of the log need no version.

- The name after the id only names the result column. No rename of a type, function or schema edits such a text, and no overload can take its calls.
- Dependencies and `CASCADE` follow the ids. The catalog still reads them from the text, with the expression that it has for older entries. The binder writes nothing else that this can match.
- Catalogs and backups print the current names, with an alias where an implied column name has changed.
- `finalize-upgrade` binds each older definition as a query would, and stores the result, in one transaction for each object. A conversion inside the log entry would make the binder a rule of the log.
  A literal whose search path was not stored, in a default, check or policy, is converted only if one object has its name.

## What is still a name

| Reference | Why |
|---|---|
| The label of an enum | It stays a literal, which the rename of a label edits. It is found by the id of its type |
| The sequence of a default | A serial column names its sequence before that has an id. The name is qualified, and a rename replaces it in the same transaction |
| The enums in the predicate of an index | A predicate is bound without a catalog, from the copies in its columns, and cannot call a user's function |
| The relations in the subquery of a policy, and the columns of a predicate | Their rename still raises `0A000` |
| Any definition before finalization, or one that is invalid | The aliases before a rename, and the refusals for overloads, remain for these |

**Cost.** Before finalization, a `regtype` literal does not follow a rename, as in release 0.3.0. Finalization binds each text up to eight times, and a concurrent `REPEATABLE READ` write to a converted table can get `40001`.
The time of either is not measured.
