# operator-6 (a, c): definitions that `restore` could not parse

**Found by** an independent tester (a model). A default such as `x IN (6, 7)`, a comma in the name of a sort-key column, or a grant on a
table named `pg_class` failed the whole restore.

**Cause.** `ALTER TABLE` accepts more than the `CREATE TABLE` that was printed, and grants had no schema.

**Fix.** A default that the parser does not read back from a column definition follows in an `ALTER TABLE`. A sort key with such names is
printed as a list. Grants name the schema.

`DefinitionUpgrade` repairs the same three forms in the backups of earlier releases (`repairsTheDefinitionsInABackupOfAnEarlierRelease`).

A role of 0.1.0 whose name is now reserved is left out, with a message.

**Test.** `BackupFidelityTest.restoresDefinitionsThatOnlyAlterTableAccepts` and `restoresKeysAndPrivilegesWhateverTheNamesAre`.

**Cost.** `convoy.definitions` parses each default.

**Rejected.** Parentheses would restore another text than `column_default` had.
