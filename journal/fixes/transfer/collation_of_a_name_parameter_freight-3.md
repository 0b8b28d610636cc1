# freight-3: an imported parameter of type `name` always has the collation `C`

Found by independent test, freight-3. A regression of the fix of [archive-1](unicode_default_of_a_dump_archive-1.md).

**Symptom.** Under `C.utf8`, a quoted body has `lower(who) = 'änne'` for `who name`. With a `text` column that holds `Änne`, it is true in PostgreSQL and in f95972d6, and is now false, also in an imported view or policy. 0.3.0 was wrong too.

**Cause.** `DefaultCollationRewriter.rewriteBody` merges the collation of the parameter's type into that of the call. PostgreSQL keeps the collation of a `text` column through the conversion to `name`.

**Open.** A fix was tried and undone: see [closure-1](split_collation_of_parameters_closure-1.md).

**Test.** `DefaultCollationTest.givesTheCollationOfItsArgumentToAParameterOfTypeName` expects the failure.

**Ended in 0.4.0.** The cluster has a [default collation](../../decisions/sql/default_collation_in_the_binder.md), and the import rewrites nothing. Test: `DefaultCollationTest`, `DumpedCollationTest` and `RandomCollationTest`.
