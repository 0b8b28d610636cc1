# leads-10: four kinds of file were changed silently

**Found by** an independent tester (a model). A Parquet duration in microseconds was read as seconds, invalid UTF-8 became U+FFFD, a
truncated gzip member was ignored, and the header of a joined file became a row.

**Cause.** The server reads a number as seconds; the Parquet reader and `GZIPInputStream` are lenient; a byte-order mark hid the repeated
header.

**Fix.** All four are refused. Commons Compress reads gzip.

**Test.** `ImportFidelityTest.refusesParquetValuesThatWouldChange`, `refusesATruncatedGzipMember` and `refusesAnUnclearFileForANewTable`.

**Cost.** One more library. A number without a unit no longer loads into an `interval` column, also from CSV.

**Rejected.** The unit of a duration is only in Arrow's embedded schema, which the reader does not decode.
