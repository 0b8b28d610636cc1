# closure-3: a literal for a domain over an array has the collation `C`

Open. Found by independent test, closure-3. Release 0.3.0 answers the case correctly.

**Symptom.** As [freight-2](collation_of_an_array_argument_freight-2.md), for a parameter whose type is a domain over `text[]`. Beside a column, the call raises 42883.

**Cause.** `DefaultCollationRewriter.acceptsClause` recognizes an array by the brackets of the written type.

**Fix.** None was tried.

**Test.** `DefaultCollationTest.givesTheDefaultCollationToALiteralOfAnArrayDomain` expects the failure of the policy.

**Ended in 0.4.0.** The cluster has a [default collation](../../decisions/sql/default_collation_in_the_binder.md), and the import rewrites nothing. Test: `DefaultCollationTest`, `DumpedCollationTest` and `RandomCollationTest`.
