# freight-1: the literal default of an imported parameter has the collation `C`

Found by independent test, freight-1. A remainder of [transit-3](omitted_calls_with_c_arguments_transit-3.md).

**Symptom.** Under `C.utf8`, a quoted body has `lower(details ->> 'label') = lower(secret)`, and `secret` has the default `'Ärzte'`. A policy that calls it showed a row that PostgreSQL hides, after an import with status 0.
That is a regression: 0.3.0 and f95972d6 hid the row. With a column on the left, 0.3.0 was right too, and f95972d6 was not.

**Cause.** `DefaultCollationRewriter` gives no clause to an operation on a parameter, and `addArgumentClauses` reaches only the arguments that a call writes.

**Open.** A fix was tried and undone: see [closure-1](split_collation_of_parameters_closure-1.md).

**Test.** `DefaultCollationTest.givesTheDefaultCollationToTheDefaultOfAParameter` expects the failure.

**Ended in 0.4.0.** The cluster has a [default collation](../../decisions/sql/default_collation_in_the_binder.md), and the import rewrites nothing. Test: `DefaultCollationTest`, `DumpedCollationTest` and `RandomCollationTest`.
