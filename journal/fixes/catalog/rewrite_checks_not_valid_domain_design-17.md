# design-17: a rewrite failed on a NOT VALID check of another column's domain

Found by independent test, design-17.

**Symptom.** `SET NOT NULL` gave 23514.

**Cause.** A rewrite tested the domains of all columns.

**Fix.** It tests those of added and converted columns.

**Test.** `DefinitionMeaningTest.checksOnlyTheDomainsOfConvertedColumns`.

**Cost.** None.
