# design-3: changing a column's collation left a partial index with the wrong rows

Found by independent test, design-3.

**Symptom.** Queries lacked rows, and a unique index had duplicates.

**Cause.** All text columns were exempt from the rebuild.

**Fix.** `IndexBinder.isOutdatedByType` is the one rule for plain and unique indexes. A predicate that reads the column is outdated by another collation or kind of text.

**Test.** `DefinitionMeaningTest.rebuildsAnIndexWhosePredicateSelectsOtherRows`.

**Cost.** Such a change rebuilds the index, or rewrites the table for a unique one.
