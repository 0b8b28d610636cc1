# operator-14: a resharding dropped the rows of a table whose first commits were lost

Found by independent test, operator-14.

**Symptom.** After an accepted loss of metadata, a table answered with its 5,000 rows. After `admin reshard` it had none, without an error.

**Cause.** The catalog had no logged write of the table, so its version was 0, and a resharding copied only tables with a later version.

**Fix.** Every table and index gets a first pass, whatever its version. That also covers clusters whose loss release 0.3.0 has accepted. Raising all versions at the loss was rejected: it would not cover those, and the search for damaged tables compares these versions.

**Test.** `RolledBackMetadataTest.reshardsTableWhoseOnlyCommitIsLost`.

**Cost.** Empty tables are scanned once in a resharding.
