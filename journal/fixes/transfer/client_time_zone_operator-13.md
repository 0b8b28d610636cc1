# operator-13: `import` used the zone of the client's machine

**Found by** an independent tester (a model). The same file gave other instants on another machine, and than `COPY`.

**Cause.** pgjdbc always sends the JVM's zone at login, which overrides the role's and is also what `RESET` returns to.

**Fix.** The read-only parameter `convoy.default_time_zone` shows the role's zone, and `import` sets that.

**Test.** `ImportFidelityTest.succeedsWithPrivilegesOnOneTableAndInTheZoneOfTheRole`.

**Cost.** A job that relied on its machine's zone must set the role's.
