# drivers-6: `COPY` differed from PostgreSQL

**Found by** an independent tester (a model). A last CSV value `\.` without a line break was dropped, and text output did not escape four
control characters.

**Cause.** The end of the input also ended the end-of-copy marker, and the output searched only for the bytes that would break a row.

**Fix.** In CSV the marker needs a line break. The output escapes backspace, form feed, vertical tab and tab.

**Test.** `BackupFidelityTest.copiesMarkersAndControlCharactersAsPostgresDoes`.

**Cost.** Text output scans each value twice.
