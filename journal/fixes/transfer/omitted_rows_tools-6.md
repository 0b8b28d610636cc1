# tools-6: `import` omitted rows that were not empty

**Found by** an independent tester (a model). Rows of `--null` markers or quoted spaces were taken for empty ones, and a quote in a line of
`--skip-lines` swallowed the following rows.

**Cause.** Emptiness was judged after the conversion of the fields, and skipped lines were parsed as CSV.

**Fix.** Emptiness is judged on the text as it is written, and skipped lines are removed before parsing.

**Test.** `ImportFidelityTest.keepsRowsOfQuotedSpacesAndOfNullMarkers` and `skipsLinesWhateverQuotesTheyHave`.

**Cost.** None.
