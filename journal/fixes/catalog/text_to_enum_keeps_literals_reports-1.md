# reports-1: after a text column became an enum, its checks and indexes did not follow RENAME VALUE

Found by independent test, reports-1.

**Symptom.** Writes failed, and later the index returned wrong rows.

**Cause.** Only the default got the spelling by which a rename finds a label.

**Fix.** `TypeChangeRewriter` normalizes checks and predicates too. The conversion stays allowed, although PostgreSQL refuses it.

**Test.** `DefinitionMeaningTest.renamesTheLabelsBesideAFormerTextColumn`.

**Cost.** None.
