# `import` dropped a row of empty strings and a trailing comma, and rounded intervals

Bug upgrades-12, found by an independent tester (a model).

**Symptom.** With exit status 0, the row `"",""` was skipped, the line `Acme,` of a file with one column became `Acme`, and the interval
`0.01 year` became 0.

**Cause.** Quoted empty fields did not count as values. Empty fields beyond the header's width were always ignored. The check of an
interval counted decimal places, whatever their unit.

**Fix.**
- A row of empty strings is stored if all of them are in text columns. Storing every such row would turn the empty rows of a writer that
  quotes all fields into data; `""` in a column of another type identifies that writer.
- In a file of one column, a second field is refused unless `--delimiter` says that the comma is a separator.
- The server's `IntervalParser` reports whether it has rounded, so `import` needs no grammar of its own.

**Tests.** `ImportFidelityTest.storesARowOfEmptyStrings` and `refusesATrailingCommaInAFileOfOneColumn`; `ValueOptionsTest`.

**Cost.** If a file has only text columns, a quoted empty row is stored, as in PostgreSQL. The client parses each interval with a decimal point.
