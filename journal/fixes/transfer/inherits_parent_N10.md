# N10: a parent by INHERITS lacked its children's rows

Known from release 0.3.0, N10.

**Symptom.** A query of the local parent had fewer rows than on the source.

**Cause.** The children became separate tables.

**Fix.** Such a table is refused with 0A000, and fails a running subscription, also one of release 0.3.0 and before `finalize-upgrade`. A temporary child does not count. Adding the children's rows to the parent was not built: a publication need not have the children, and their changes would go to two tables.

**Test.** `SourceChangeTest.refusesParentOfInheritance` and `EarlierReleaseSubscriptionTest.refusesParentOfInheritance`. A rolling upgrade of three nodes from 0.3.0 gave the state `failed`.

**Cost.** `FOR ALL TABLES` is refused for a database that uses inheritance, and such a subscription of 0.3.0 stops at the upgrade.
