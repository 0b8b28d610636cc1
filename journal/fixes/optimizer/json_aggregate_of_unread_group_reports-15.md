# reports-15: a JSON aggregate failed for a group that no outer row selects

Found by independent test, reports-15.

**Symptom.** A correlated `jsonb_object_agg` raised `22023` for the NULL key of another group.

**Cause.** The plan with error columns kept only floating-point and interval aggregates from unread groups.

**Fix.** It guards the arguments of JSON aggregates and of wide `numeric` values too.

**Test.** `unread_error_classes.slt`.

**Cost.** Only in the second execution, after an error. Not measured.
