# Each open transaction kept its own copy of the catalog

Bug stress-8, found by an independent tester (a model).

**Symptom.** With 1,000 tables of 50 columns, and a schema change between their starts, 137 idle transactions ended a node.

**Cause.** A schema change sends the whole schema, which was decoded into new objects, and a transaction, cursor or query keeps its view.

**Fix.** A gateway interns the names, descriptors, views, indexes and properties of each schema that it receives. Tables use the interner of the
node's replicas, so those share them too. Dropping the view after a `READ COMMITTED` statement would not have helped the other holders.

**Test.** `ClusterViewTest`.

**Cost.** Hashing the catalog at each schema change.

**Still open.** A view has its own maps, at about 50 bytes for each entry, which no budget counts. By that estimate, 300 transactions that each saw another version of a catalog
of 10,000 tables take several hundred megabytes; this was not run. A fix needs ordered persistent maps in `Schema`, or a budget for the views of open transactions.
`KnownViewIssueTest` shows the copy.
