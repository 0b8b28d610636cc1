# operator-2, operator-17, K25: types that did not hold the values

**Found by** an independent tester (a model). `0.04` in a second file became `0.0`, `18:30` was dropped, and `+4930123456` lost its sign. A
review (by a model) had found that exponents, `1.0`, date serials, `$` and Parquet nanoseconds gave another result than the clean file.

**Cause.** Types came from the first file alone, and the server's input conversion rounds.

**Fix.** Types are inferred from all files of a table. For any table, `ValueOptions` refuses a value that the column would round or
truncate, unless `--round` is given. Exponents and `.0` no longer change the type; signed codes and IP addresses stay text; currency signs
and date serials are refused.

`DumpValueChecker` applies the same checks to a dump of only data (`DumpImportTest.roundsNoValueIntoAnExistingTable`), which is then read once more.

**Test.** `ValueOptionsTest`; in `ImportFidelityTest`, `infersTypesFromAllFiles`, `infersTypesFromAllParquetFiles`,
`keepsCodesAsTextAndReadsEverySpellingOfANumber` and `roundsIntoAnExistingTableOnlyOnRequest`.

**Cost.** Every CSV file of a new table is read three times, `--jobs` at once. Some files that were rounded need `--round`. A date serial is
recognized only by the name of its column.

**Rejected.** `numeric` without a scale would not round, but is not stored in 64 bits, and does not help dates or codes.
