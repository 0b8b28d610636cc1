# storage-2: changing varchar to text left a partial index with the wrong rows

Found by independent test, storage-2.

**Symptom.** Beside `char`, trailing spaces began to count, but the index kept its rows.

**Cause.** As [design-3](partial_index_after_collation_change_design-3.md).

**Fix.** The same rule covers the kind of text.

**Test.** `DefinitionMeaningTest.rebuildsAnIndexWhosePredicateSelectsOtherRows`, `RandomDefinitionTest`.

**Cost.** As design-3.
