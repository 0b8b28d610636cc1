# archive-2: an omitted overload of a built-in function cost SQL functions and their checks

Found by independent test, archive-2.

**Symptom.** They were left out with the exit status 0.

**Cause.** The fix of user-2 compared only names.

**Fix.** A function is kept if it binds while the omitted ones exist with an invalid body, in a transaction that is rolled back. A check of a table that is left out for a call gives the exit status 3.

**Test.** `ImportedMeaningTest.keepsWhatOnlySharesTheNameOfAnOmittedFunction`.

**Cost.** This covers omitted functions in `public`, and runs after the tables exist, so a default or a domain that calls such a function is still left out.
