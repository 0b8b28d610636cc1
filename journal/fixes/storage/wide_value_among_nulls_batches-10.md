# batches-10: One wide value among NULLs made every scan of its column fail

Found by independent test, batches-10.

**Symptom.** A table with one text of 400 kB and 20,000 NULLs gave 53200 for each scan of the column, and for its backup.

**Cause.** `Batch.getRetainedBytes` charged each row of a dictionary vector with the mean size of the entries, and the scan reserved twice that.

**Fix.** Where the entries are wide, it sums the sizes of the rows.

**Test.** `ExtremeInputTest.scansOneWideValueAmongNulls`.

**Cost.** One pass over the indexes of such a vector. Not measured.
