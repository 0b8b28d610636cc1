# conduit-5: rows kept the former name of a new label

Found by independent test, conduit-5.

**Symptom.** The source added, wrote and renamed a label between two catalog reads, and the rows kept its first name.

**Cause.** The subscriber relied on the local enum to refuse that name, but it may have more labels than the source.

**Fix.** Before a commit with a new label, the local enum must have no label that the source lacks, or the table is copied.

**Test.** `SourceChangeTest.copiesIfLocalEnumHasFormerNameOfNewLabel`.

**Cost.** With such a local enum, each new label copies the table.
