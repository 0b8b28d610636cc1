# archive-1: a dump with the default collation `C.utf8` gave wrong answers

Found by independent test, archive-1.

**Symptom.** `upper(name) = upper('ä')` was false after the import.

**Cause.** The first fix of N15 gave only the columns that collation. Literals and computed text kept `C`.

**Open.** A fix needs a default collation of the cluster: `upper('ä')` names no imported object, so nothing that `import` creates can change its result, and the cluster's other tables rely on `C`.
A subscription to such a database has the same difference.

**Tried and undone.** Refusing such a dump without `--byte-order-text`. That contradicted the decision that a default of `C.utf8` becomes that collation, and differed from subscriptions.
It also left only an import in which `upper(name)` is wrong for every letter beyond ASCII. The columns now get the collation, and the import names the difference. With `--byte-order-text`, all text has `C`.

**Test.** `ImportedMeaningTest.keepsTheDefaultCollationOfUnicode` checks the columns, and expects the failure for the literal.
