# manifest-5: a first row with a boolean above booleans was taken for the header

Found by independent test, manifest-5.

**Symptom.** `import` lost the row `email,true` of a file without a header, and exited with 0.

**Cause.** The fix of E9 replaced the check for booleans by signs of a header, of which one was enough.

**Fix.** The check is back, and overrides those signs. A name may also begin with underscores.

**Test.** `HeaderEvidenceTest`.

**Cost.** Such a header needs `--header`. So does `1st leg,2nd leg`, which resembles the value `12a`.
