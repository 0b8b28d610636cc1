# optimizer-11: an aggregate raised the error of a group that no outer row reads

Found by independent test, optimizer-11.

**Symptom.** A correlated `jsonb_object_agg` raised `22023` for the NULL key of another group.

**Cause.** The plan with error columns kept only floating-point and interval aggregates from unread groups.

**Fix.** It guards the arguments of JSON aggregates and of wide `numeric` values too.

**Test.** `unread_error_classes.slt`.

**Cost.** Only in the second execution, after an error. Not measured.

**Open.** A `RANGE` frame whose bound overflows in an unread partition still raises `22004`: `optimizer-11_unread_range_frame.slt`.
