# batches-8: two sets of a batch took the values of one sequence out of order

Found by independent test, batches-8.

**Symptom.** Alternating inserts into two tables got the ids 1, 3, 5, 2, 4, 6.

**Cause.** The test for a shared sequence compared the texts of the arguments. A default has a qualified name, and a parameter need not.

**Fix.** It compares the parsed names without their schemas.

**Test.** `BatchOrderTest.numbersRowsInOrderIfASequenceHasTwoSpellings`.

**Cost.** Inserts that use equally named sequences of two schemas run one by one.
