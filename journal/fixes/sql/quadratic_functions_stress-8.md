# stress-8: Some functions of jsonb and bytea ignored statement_timeout

Found by independent test, stress-8.

**Symptom.** `?|`, `jsonb - text[]`, and `position` and `btrim` of `bytea` ran for over 15 s under a timeout of 3 s.

**Cause.** Their loops were quadratic, and did not poll for cancellation.

**Fix.** `-` uses a hash set, the trims a bit set, and `position` the linear `TextSearch`. The search of an array polls, which covers `?|`, `?&` and `@>`.

**Test.** `ExtremeInputTest.finishesOrCancelsFunctionsOfTwoLongOperands`.

**Cost.** `position` copies its operands once. Not measured.
