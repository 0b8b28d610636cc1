# operator-8: the first row became the header

**Found by** an independent tester (a model). Under `,city,country`, the first data row named the columns, and was not loaded.

**Cause.** A row with an empty cell could not be the header, and any padded row above the header counted as a title. For an existing table,
all rows above the header were ignored.

**Fix.** `CsvHeader.checkPrecedingRows` refuses a row above the header that could be data or a header. Rows of quoted spaces or of `--null`
markers are no longer taken for empty rows.

**Test.** `ImportFidelityTest.refusesAnUnclearFileForANewTable`, `ignoresNoDataAboveTheHeader` and
`keepsRowsOfQuotedSpacesAndOfNullMarkers`.

**Cost.** A title that fills more than half of the cells needs `--skip-lines`.
