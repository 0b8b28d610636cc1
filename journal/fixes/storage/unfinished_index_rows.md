# `TABLE convoy_index.NAME` returned a part of an unfinished index

Found by a developer (a model).

**Symptom.** The history check reported that an index differed from its table. Its `CREATE INDEX` had returned with the notice that the build
continues.

**Cause.** Plans skip an index that is not ready, but its name resolved regardless.

**Fix.** The name gives 55000 until the build ends.

**Test.** `IndexMaintenanceTest.refusesToListTheRowsOfAnUnfinishedIndex`.

**Cost.** None.
