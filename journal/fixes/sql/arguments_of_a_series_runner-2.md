# runner-2: the arguments of `generate_series` called a sequence out of order

Found by independent test, runner-2.

**Symptom.** `generate_series(nextval('s'), setval('s', currval('s') + 2))` read `currval` first, and set the sequence back.

**Cause.** The fix of binding-1 ordered the calls of a select list, but the arguments of a set-returning call were prepared one by one.

**Fix.** They are prepared together, in the same way.

**Test.** `sequence_calls_of_one_row.slt`; seen to fail without the fix.

**Cost.** None measured.
