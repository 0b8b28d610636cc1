# operator-6: `import` exited with 0 after a failed `setval`

Found by independent test, operator-6.

**Symptom.** Later rows repeated the imported ids.

**Cause.** The failure counted as an omission without an effect on writes.

**Fix.** A failed `setval` or `ADD GENERATED` gives the exit status 3.

**Test.** `ImportedMeaningTest.onlyAdvancesAnExistingSequence`.

**Cost.** None.
