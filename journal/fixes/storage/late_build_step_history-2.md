# history-2: a late step of an index build deleted live rows from the ready index

Found by independent test, history-2.

**Symptom.** A node was cut off during the last phase of `CREATE INDEX`. When it returned, the ready index lost the rows that had been updated meanwhile.

**Cause.** The step tested in one metadata read that the build was running, and found its rows in a later one. In a ready index, the id of a deleted table row may belong to the row that an update has kept.

**Fix.** A step takes the build, the table and its rows from one snapshot, and does nothing if the index is ready there. Its commit requires the table definition and the shard map of that snapshot. A step that read a running build and commits after its end deletes only rows that were dead in its snapshot, and so conflicts with the step that has deleted them. The units of a resharding already carry their definitions, and their commit checks the pass.

**Test.** `LateBuildStepTest`.

**Cost.** A step is repeated if a column of its table is added or dropped while it runs. No format changes.
