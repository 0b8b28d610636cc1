# stress-6: Renaming a schema with thousands of tables stopped the cluster

Found by independent test, stress-6.

**Symptom.** The rename of a schema with 7,000 tables took 80 s, and unrelated statements gave 57P03.

**Cause.** `CatalogEditor.checkPolicies` visited all relations after each changed one, also in the metadata group.

**Fix.** Two secondary indexes find the tables whose policies have subqueries. An editor checks these once, and afterwards those that a change can have broken. Results and errors are the same, so no cluster version is needed.

**Test.** `LargeSchemaRenameTest`.

**Cost.** Two more keys to derive for each changed relation. The statement itself still takes a round trip for the lock of each relation: 7 s for 3,000 tables with sequences on one node of a busy machine.

**At the largest size.** The catalog's limit of 16 MiB refuses further tables (54000) at about 60,000 with a sequence each. On one node of 1 GB, their schema was renamed in 192 s, in one run on a busy machine.
Unrelated inserts had no error, and the slowest took 9.7 s. The same node renamed 7,000 in 16 s.
