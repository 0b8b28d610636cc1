# operator-9: `import` committed, and then exited with 1

**Found by** an independent tester (a model). A role with privileges on one table got `permission denied` for another one, after its file
was loaded.

**Cause.** The command ended with `ANALYZE` of all tables.

**Fix.** It analyzes the tables that it has loaded, and a failure of that is only printed.

**Test.** `ImportFidelityTest.succeedsWithPrivilegesOnOneTableAndInTheZoneOfTheRole`.

**Cost.** None.
