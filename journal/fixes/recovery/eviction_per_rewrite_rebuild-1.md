# rebuild-1: a commit of many rewrites stalled the metadata group

Found by an independent tester (a model).

**Symptom.** 2,000 `SET NOT NULL` in one transaction got `08007` after 15 s, and other sessions failed meanwhile.

**Cause.** The fix of [rescue-1](rewrite_repair_rescue-1.md) encoded the whole archive after each rewrite, to measure it.

**Fix.** That happens once, at the end of a commit. The same transaction then committed in 0.9 s.

**Test.** `RewriteArchiveTest.evictsOnlyAtTheEndOfACommit`.

**Cost.** A commit with a rewrite still encodes up to 4 MiB.
