# stress-6: Renaming a schema with thousands of tables stopped the cluster

Found by independent test, stress-6.

**Symptom.** The rename of a schema with 7,000 tables took 80 s, and unrelated statements gave 57P03.

**Cause.** `CatalogEditor.checkPolicies` visited all relations after each changed one, also in the metadata group.

**Fix.** Two secondary indexes find the tables whose policies have subqueries. An editor checks these once, and afterwards those that a change can have broken. Results and errors are the same, so no cluster version is needed.

**Test.** `LargeSchemaRenameTest`.

**Cost.** Two more keys to derive for each changed relation. The statement itself still takes a round trip for the lock of each relation: 7 s for 3,000 tables with sequences on one node of a busy machine.
