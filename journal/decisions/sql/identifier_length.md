# Identifiers are cut in the statement's text

Closes the identifiers of drivers-7.

**Problem.** PostgreSQL cuts an identifier to 63 bytes. Released builds stored longer names, also in the text of views and in backups, and two may differ only after byte 63.

| Option | Outcome |
|---|---|
| Cut in the lexer, and rename stored objects at the upgrade | Not built: names with equal prefixes collide, and programs that use them break |
| Keep both spellings in the syntax tree | Not built: each lookup of a relation, column, alias or role would need two attempts |
| Cut in the client's text, unless the catalog has exactly that name | Chosen: stored text is parsed as before, and only a statement with a long name reads the catalog |

`restore` fills an empty catalog, so it sets `convoy.allow_long_names`.

**Check.** `LongIdentifierTest` compares results and notices with PostgreSQL 15. A directory of 1ab9eb4e with such pairs of tables, columns, aliases and roles was upgraded, queried, backed up and restored.

**Cost.** While an object has a long name, a new object with the same name is not cut either.
