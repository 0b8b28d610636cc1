# optimizer-8: `extract(year FROM ...)` failed for a guarded or deleted infinite date

Found by independent test, optimizer-8.

**Symptom.** `CASE WHEN isfinite(d) THEN extract(year FROM d) END` raised `0A000`.

**Cause.** That of [optimizer-7](extract_passed_barrier_optimizer-7.md).

**Fix.** The same.

**Test.** `unread_error_classes.slt`.

**Cost.** The same.
