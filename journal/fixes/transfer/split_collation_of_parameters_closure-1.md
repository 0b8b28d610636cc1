# closure-1: two parameters of an imported function had different collations

Found by independent test, closure-1. A regression of an attempt at freight-1 and freight-2, which is undone. No release has it.

**Symptom.** Under `C.utf8`, `lower(owner) = lower(who)` was false for equal names if `who` had a default or an array type and the call had `C`. A policy showed rows that PostgreSQL hides.

**Cause.** The attempt gave such a parameter `C.utf8` in the body, while the others followed their arguments. PostgreSQL gives all of them the collation of the call.

**What else failed.** A clause on the default's expression, and a cast with a clause around an array constant, did not change the result. Rewriting the whole body for `C.utf8` broke the calls that pass text with `C`.

**Fix.** The attempt is undone, since it broke seven of the tester's cases that 0.3.0 answers correctly, and repaired two. A complete fix must let the binder derive one collation for each call, with a default that yields to `C`.

**Test.** None of its own. `KnownTransferIssueTest` expects the failures of freight-1 to freight-3 again.
