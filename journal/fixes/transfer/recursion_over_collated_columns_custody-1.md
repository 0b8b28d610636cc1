# custody-1: a recursive query failed over the columns of a `C.utf8` dump

Found by independent test, custody-1. A regression of the import of that collation.

**Symptom.** A recursive query that starts with a literal and appends a column raised 42804, and `import` left out such a view.

**Cause.** The work table had the literal's collation `C`, and the recursive term the column's. Subscriptions give columns the same collation.

**Fix.** The work table takes the collations of the recursive term, which is then bound again, so that it also reads its own rows under them. PostgreSQL refuses this query if only the column has `C.utf8`.

**Test.** `ImportedMeaningTest.keepsTheDefaultCollationOfUnicode`; without the fixes it failed at an earlier assertion, so only the report showed this failure.

**Cost.** One more binding of the recursive term for each step in which a collation spreads; not measured.
