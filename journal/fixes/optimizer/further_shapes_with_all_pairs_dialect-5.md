# dialect-5: further shapes compare all pairs

Open. Found by an independent tester (a model). Build 1ab9eb4e has it too.

**Symptom.** The manual gave these a bound that they do not have. The figures are CPU milliseconds of one run on a shared machine, with four keys.

| Shape | 8,000 rows | 32,000 rows |
|---|---|---|
| `max(CASE WHEN p.x > s.x THEN p.c ELSE 0 END)` over a range | 255 | 2,990 |
| `stddev(DISTINCT p.x)` over a range | 738 | 12,859 |
| `count(DISTINCT p.x)` over a range, with `p.c <> s.c` | 947 | Timeout at 20 s |
| A join on `s.code LIKE '%' \|\| p.code` | Timeout at 20 s | Timeout at 20 s |
| A join on `s.code ILIKE p.code \|\| '%'` | 9,842 | Timeout at 20 s |

**Cause.** `ConditionalArguments` excludes `ELSE 0` under `min` and `max`. The others were not traced.

No fix was tried: each needs a further rewrite, and the answers are late, never wrong. `known-issues/dialect-5_join_on_suffix.slt` shows the join on a suffix.
