# access-17: the error of `DROP DOMAIN ... CASCADE` showed another role's rows

Found by independent test, access-17.

**Symptom.** `23514` had the whole row of a table on which the role had no privilege.

**Cause.** The cascade rewrites the table and tests its checks, but only the statement's own target had its values hidden.

**Fix.** Every alteration of a table, and `CREATE INDEX`, hides values unless the role may select all of its rows. For a cascade, that covers an error that the check itself
raises.

**Test.** `SessionPrivilegeTest.hidesTheRowsOfATableThatACascadeRewrites`.

**Cost.** None.
