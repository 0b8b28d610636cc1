# Each open transaction kept its own copy of the catalog

Bug stress-8, found by an independent tester (a model).

**Symptom.** With 1,000 tables of 50 columns, and a schema change between their starts, 137 idle transactions ended a node.

**Cause.** A schema change sends the whole schema, which was decoded into new objects, and a transaction, cursor or query keeps its view.

**Fix.** A gateway interns the names, descriptors, views, indexes and properties of each schema that it receives. Tables use the interner of the
node's replicas, so those share them too. Dropping the view after a `READ COMMITTED` statement would not have helped the other holders.

**Test.** `ClusterViewTest`.

**Cost.** Hashing the catalog at each schema change.

**The maps.** Each view still had its own maps, at about 50 bytes for each entry. A map of at least 64 entries is now a `DeltaMap`: a shared base, and up to twice the square root of its size in differences.
Each update of a view compares the map with its base once. `DeltaMapTest` checks it against a `LinkedHashMap`. Persistent maps in `Schema` were not tried, because a gateway decodes the whole schema anew.

**Still open.** No budget counts a view. A transaction has a map of its own if it has changed the schema itself, or if more differences lie between it and all others: 200 tables created or written, of 10,000.
`KnownViewIssueTest` shows that copy. A fix needs a budget for the views of open transactions.
