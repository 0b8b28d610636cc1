# `ALTER TABLE` ran its actions in the written order

**Found by** an independent tester (a model), as a lead.

**Symptom.** `ALTER a SET DEFAULT 5, ALTER a DROP DEFAULT` left no default, where PostgreSQL leaves 5. `ADD IF NOT EXISTS a, DROP a` left no column,
where PostgreSQL leaves a new one. `ADD IF NOT EXISTS a integer PRIMARY KEY` made an existing column the key. A rewrite kept the index of a dropped
column if a new column had its name.

**Cause.** PostgreSQL runs all drops, then all added columns, and then defaults and constraints. The rewrite matched the columns of indexes by name.

**Fix.** The binder sorts the actions into those passes, and reports the dropped columns, which alone decide the dropped indexes. As in PostgreSQL,
`RENAME` beside another action is a syntax error, and so are two defaults of one column.

**Test.** `RandomAlterTableTest` compares rows, columns and indexes with PostgreSQL 15.

**Cost.** Statements that PostgreSQL refuses now fail, such as `ADD d integer DEFAULT 1, ALTER d DROP DEFAULT`. They need two statements.
