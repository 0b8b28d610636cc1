# freight-2: an array literal that a quoted body passes has the collation `C`

Found by independent test, freight-2. A remainder of [transit-3](omitted_calls_with_c_arguments_transit-3.md).

**Symptom.** Under `C.utf8`, a quoted body calls `has_label(details, '{Ärzte}')`, which compares `lower` of a `jsonb` field with `lower` of each element. A policy showed a row that PostgreSQL hides, after an import with status 0.
That is a regression: 0.3.0 and f95972d6 hid the row. With a column in place of the field, 0.3.0 was right too, and f95972d6 was not.

**Cause.** `DefaultCollationRewriter.acceptsClause` skips a string constant for an array parameter, because a clause would make it `text`. The operation on the parameter has no clause either.

**Fix.** The operations on an array parameter get their clauses in the body. A cast with a clause around the constant was tried first, and did not change the result.

**Test.** `KnownTransferIssueTest.givesTheDefaultCollationToAnArrayLiteralOfAQuotedBody`, which showed the bug before the fix. No tester has tried the fix.

**Cost.** Such a parameter has `C.utf8` also for an argument with `C`, which is listed under archive-1.
