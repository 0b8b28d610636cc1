# freight-4: `import` truncates a domain over `name` of a LATIN1 database

Found by independent test, freight-4. A remainder of [transit-8](truncated_name_of_a_latin1_dump_transit-8.md).

**Symptom.** A value of 40 times `ä` has 31 characters after an import with status 0, as in 0.3.0.

**Cause.** `DumpedRows.listCheckedColumns` compares the written type with `name` and `name[]`, and does not resolve a domain.

**Open.** It was recorded after the last change of 0.3.1, and no fix was tried.

**Test.** `KnownTransferIssueTest.refusesAValueThatADomainOverNameTruncates` expects the failure.

**Ended in 0.4.0.** The checked columns are those whose base type in the cluster is `name`. Test: `DefaultCollationTest.refusesAValueThatADomainOverNameTruncates`.
