# E9: the first row of a headerless CSV file became the header of a new table

Found by the review of the promises, E9.

**Symptom.** `Hamburg,DE` named the columns, and was not loaded. So did a first row with `2026-01-05T10:00:00Z` or `5 Jan 2026`.

**Cause.** Any row of distinct fields that each have a letter was taken for a header.

**Fix.** `HeaderEvidence` requires a sign of a header: a name above numbers or dates, a usual column name, a name above codes or addresses, or lower-case names above other values.
Without one the file is refused before anything is stored, and `--header` or `--no-header` settles it. This replaces the special case for booleans.

**Rejected.** Refusing every file of only text, which includes `name,email`. No rule is exact: a first row of data that has such a sign, as `title,Titel` above other words does, is still taken for the header.

**Test.** `HeaderEvidenceTest`, which has the cases of `BooleanHeaderTest`.

**Cost.** A file of only text with unusual names, such as `Tier,Farbe` above `Hund,Braun`, needs `--header`.
