# archive-1: a dump with the default collation `C.utf8` gave wrong answers

Found by independent test, archive-1.

**Symptom.** `upper(name) = upper('ä')` was false after the import.

**Cause.** The first fix of N15 gave only the columns that collation. Literals and computed text kept `C`.

**Fix.** Such a dump needs `--byte-order-text` too, after which all text has the collation `C`. Keeping `C.utf8` would need a default collation of the cluster:
`upper('ä')` names no imported object, so nothing that `import` creates can change its result, and the cluster's other tables rely on `C`.

**Test.** `ImportedMeaningTest.comparesAllTextAlikeAfterADefaultOfUnicode`. It replaces the test that expected the collation of the columns.

**Cost.** These dumps need the option.
