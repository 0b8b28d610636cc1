# answers-2, answers-4, answers-7: three kinds of value were still rounded

**Found by** an independent tester (a model). `2026-01-05T10:30:00` lost its time in a `date` column, `1234567.89` its digits in a `real`
one, and `{1.234}` a place in `numeric(5,2)[]`.

**Cause.** `T10:30:00` passed for the name of a zone, floating-point columns were not checked, and `atttypmod` of an array lacked the
element's modifier.

**Fix.** All three are checked. An array has its element's modifier, as in PostgreSQL.

**Test.** `ValueOptionsTest.roundsOnlyOnRequest`, `ImportFidelityTest.roundsNoElementOfAnArray`.

**Cost.** Values of over 15 characters for `double precision`, or 6 for `real`, are parsed twice. Doubles need `--round` for a `real`
column.
