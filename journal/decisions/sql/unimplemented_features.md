# Refusing unimplemented features

**Problem.** 7 of about 120 probes of valid PostgreSQL gave a syntax error or an unknown name instead of `0A000`. Wider probes found many more:

| Probes | Count | Wrong SQLSTATE |
|---|---|---|
| Statements and clauses, model-written | 309 | 75 |
| Function signatures from `pg_proc`, mostly internal ones | 2,630 | 746 |
| Operators; casts | 739; 229 | 37; 18 |
| Types, mostly array and row types | 454 | 375 |
| Catalog columns; settings | 2,005; 359 | 145; 0 |

PostgreSQL's whole grammar would decide the syntax exactly, but it is a second parser to maintain, and was not tried. Patterns around the token at which parsing stops, and a list of names,
cost a valid statement nothing. `DialectTest` repeats all these probes.

**Check on unseen statements.** After those fixes, 54 of the 40,669 statements of PostgreSQL's regression suite that version 15 parses got another
SQLSTATE from the parser. 13 were then fixed. The samples read of the other 41 use user-defined operators or are invalid. This check covered parsing only.
