# custody-2: text from `jsonb` and enums of a `C.utf8` dump has the collation `C`

Found by independent test, custody-2.

**Symptom.** `lower(details ->> 'name') = lower(name)` was false for `MÜLLER` and `Müller`. A domain over a domain with `COLLATE "C"` got `C.utf8`.

**Cause.** Only text columns can carry a collation, as in [archive-1](unicode_default_of_a_dump_archive-1.md). The check for a collated domain did not follow its base.

**Fix.** It follows the base now. Imported definitions keep their meaning by the fix of archive-1. The user's own statements remain open with it, and the import's message names that. Release 0.3.0 gave all such text `C`, the columns too.

**Test.** `ImportedMeaningTest.keepsTheDefaultCollationOfUnicode`; the domain's case was seen to fail without the fix.

**Cost.** None.

**Ended in 0.4.0.** The cluster has a [default collation](../../decisions/sql/default_collation_in_the_binder.md), and the import rewrites nothing. Test: `DefaultCollationTest`, `DumpedCollationTest` and `RandomCollationTest`.
