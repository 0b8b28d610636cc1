# archive-4: `import` dropped a foreign key to a table with the name of an omitted function

Found by independent test, archive-4.

**Symptom.** It reported a call.

**Cause.** `REFERENCES audit(id)` matched the pattern of a call.

**Fix.** The pattern excludes it.

**Test.** `ImportedMeaningTest.keepsWhatOnlySharesTheNameOfAnOmittedFunction`.

**Cost.** None.
