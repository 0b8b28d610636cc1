# freight-1: the literal default of an imported parameter has the collation `C`

Found by independent test, freight-1. A remainder of [transit-3](omitted_calls_with_c_arguments_transit-3.md).

**Symptom.** Under `C.utf8`, a quoted body has `lower(details ->> 'label') = lower(secret)`, and `secret` has the default `'Ärzte'`. A policy that calls it showed a row that PostgreSQL hides, after an import with status 0.
That is a regression: 0.3.0 and f95972d6 hid the row. With a column on the left, 0.3.0 was right too, and f95972d6 was not.

**Cause.** `DefaultCollationRewriter` gives no clause to an operation on a parameter, and `addArgumentClauses` reaches only the arguments that a call writes.

**Fix.** The operations on a parameter with a default get their clauses in the body. Two attempts failed first: a clause on the default's expression did not change the result, and rewriting the whole body for the default collation broke calls that pass text with `C`.

**Test.** `KnownTransferIssueTest.givesTheDefaultCollationToTheDefaultOfAParameter`, which showed the bug before the fix. No tester has tried the fix.

**Cost.** Such a parameter has `C.utf8` also for an argument with `C`, which is listed under archive-1.
