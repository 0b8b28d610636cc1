# freight-2: an array literal that a quoted body passes has the collation `C`

Found by independent test, freight-2. A remainder of [transit-3](omitted_calls_with_c_arguments_transit-3.md).

**Symptom.** Under `C.utf8`, a quoted body calls `has_label(details, '{Ärzte}')`, which compares `lower` of a `jsonb` field with `lower` of each element. A policy showed a row that PostgreSQL hides, after an import with status 0.
That is a regression: 0.3.0 and f95972d6 hid the row. With a column in place of the field, 0.3.0 was right too, and f95972d6 was not.

**Cause.** `DefaultCollationRewriter.acceptsClause` skips a string constant for an array parameter, because a clause would make it `text`. The operation on the parameter has no clause either.

**Open.** A fix was tried and undone: see [closure-1](split_collation_of_parameters_closure-1.md).

**Test.** `DefaultCollationTest.givesTheDefaultCollationToAnArrayLiteralOfAQuotedBody` expects the failure.

**Ended in 0.4.0.** The cluster has a [default collation](../../decisions/sql/default_collation_in_the_binder.md), and the import rewrites nothing. Test: `DefaultCollationTest`, `DumpedCollationTest` and `RandomCollationTest`.
