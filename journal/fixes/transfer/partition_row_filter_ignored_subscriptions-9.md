# subscriptions-9: a changed row filter of a partition caused no copy

Found by independent test, subscriptions-9.

**Symptom.** If the publication also named the parent, the rows of the old filter stayed.

**Cause.** `membership` had only the topmost ancestor's row of `pg_publication_rel`, and the filters were never compared.

**Fix.** `TableChanges` compares each heap's filter. `Versions.contentVersion` has the publication rows of all partitions and the schema's dependency, which reveals a reverted change.

**Test.** `SourceChangeTest.copiesAfterChangedFilterOfPartition`.

**Cost.** `PublishedTable.versions` is stored from cluster version 5 on.
