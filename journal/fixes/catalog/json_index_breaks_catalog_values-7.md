# values-7: a key on a json column was accepted, and then pg_index raised XX000

Found by independent test, values-7.

**Symptom.** No index of any table could be listed.

**Cause.** Only two of the paths that create an index checked the key's type.

**Fix.** `describeIndex`, which all use, checks it. The catalogs show an existing such index with the operator class of text.

**Test.** `DefinitionMeaningTest.refusesJsonAsAKey`.

**Cost.** A restore cannot create such an index of an older backup.
