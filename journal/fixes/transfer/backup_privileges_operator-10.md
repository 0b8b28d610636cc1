# A backup had the privileges of a later moment

Id: operator-10. Found by an independent tester (a model).

**How it showed.** Beside a session that replaced a table and its grants, 13 of 24 backups had the grants of another table of that name.

**Cause.** A retained snapshot stored its schema without properties, and was read with the current ones.

**Fix.** It stores roles, privileges and settings too. The right to read it still follows the newest roles. The same path kept the roles of a transaction's
first statement, so a former superuser could go on reading inside a block; each statement now reads them again.

**Tests.** `SchemaRaceTest.keepsThePrivilegesOfARetainedSnapshot` and `deniesARetainedSnapshotToAFormerSuperuser`.

**Cost.** A retained snapshot is larger by the properties, and a statement that reads one has one more round trip. One that an earlier release retained shows no roles or privileges.
