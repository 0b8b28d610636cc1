# operator-7: unannotated Parquet strings were stored as hexadecimal text

Found by independent test, operator-7.

**Symptom.** A text column received `\x48...`.

**Cause.** That of [user-4](import_of_times_user-4.md).

**Fix.** The same, for an existing table.

**Test.** `ImportedColumnTest.keepsTheBytesOfParquetStringsAndBinaries`.

**Cost.** None.
