# capacity-3: the commit of a large schema rename delays all statements

Found by [repeating stress-6 at the largest size](schema_rename_policy_check_stress-6.md). Open.

**Symptom.** The rename of a schema with 60,000 tables delayed an unrelated insert by 9.7 s. In a second run, with 58,000 tables and a sequence each, on one node of 1 GB of a busy machine and under a profiler,
the rename took 223 s. An insert waited 21.5 s for its commit, and none waited over 1 s before that. No statement failed.

**Cause.** Each relation stores the name of its schema, and each default that of its sequence. One entry of the metadata log rewrites them all, and every commit and snapshot waits for it.
The profile shows no quadratic step: about half of the time maintains the secondary indexes, and a quarter searches the defaults for names.

**Options.** No fix was tried, because cheaper steps would only shorten the delay. Ending it needs relations that refer to their schema by id, or a rename in several entries. Both change the stored catalog.

**Test.** `LargeSchemaRenameTest.changesFewEntriesInOneCommit` is expected to fail.
