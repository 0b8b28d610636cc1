# Each open transaction kept its own copy of the catalog

Bug stress-8, found by an independent tester (a model).

**Symptom.** With 1,000 tables of 50 columns, and a schema change between their starts, 137 idle transactions ended a node.

**Cause.** A schema change sends the whole schema, which was decoded into new objects, and a transaction, cursor or query keeps its view.

**Fix.** A gateway interns the names, descriptors, views, indexes and properties of each schema that it receives. Tables use the interner of the
node's replicas, so those share them too. Dropping the view after a `READ COMMITTED` statement would not have helped the other holders.

**Test.** `ClusterViewTest`.

**Cost.** Hashing the catalog at each schema change. A view still has its own maps, about 50 bytes for each entry, which no budget counts.
