# transit-2: the clauses that `import` adds changed the collation of a result

Found by independent test, transit-2. A regression of the fix of archive-1.

**Symptom.** For a view's column `coalesce(c_column, lower('N/A'))`, a user's `upper` changed `ä`, and PostgreSQL's did not.

**Cause.** The clause on the operand reached the result. `C.utf8` overrides `C` in the cluster, whereas PostgreSQL's default yields to it.

**Fix.** `CollationDeriver` distinguishes text that has `C` in the cluster. The result of an operation on only such text is cast back to `C`, as it was before that fix.
Such an import no longer sets `convoy.keep_argument_collation`, so the result of a standard body has the collation of its arguments. Before `finalize-upgrade`, a mapped parameter has `C` in that result.

**Open**, under archive-1. A user's `upper` of such a result alone knows only ASCII letters again. The clause on the argument of an imported function still reaches the result, whose collation may also come from the body.

**Test.** `DumpedCollationTest.keepsAddedClausesOutOfResults`, seen to fail first. `derivesTheCollationsOfOwnStatements` expects the open failures.

**Cost.** Not measured.
