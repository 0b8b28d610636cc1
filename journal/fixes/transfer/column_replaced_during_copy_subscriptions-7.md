# subscriptions-7: a column that was replaced during a copy was committed as NULL

Found by independent test, subscriptions-7.

**Symptom.** The copy committed NULL in every row, until a second copy had ended.

**Cause.** `COPY` reads the snapshot's rows, but takes names and labels from the latest catalog.

**Fix.** Before it commits, the copy compares the snapshot's columns, labels and publications with the latest ones, and starts again if they differ. Locking all tables first was not built: it would block the source's DDL for the whole copy, and cannot lock labels.

**Test.** `SourceChangeTest.repeatsCopyAfterConcurrentChange`.

**Cost.** A change of a copied column repeats the copy, even if its table had been read before.
