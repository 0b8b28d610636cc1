# optimizer-11: an aggregate raised the error of a group that no outer row reads

Found by independent test, optimizer-11.

**Symptom.** A correlated `jsonb_object_agg` raised `22023` for the NULL key of another group.

**Cause.** The plan with error columns kept only floating-point and interval aggregates from unread groups.

**Fix.** It guards the arguments of JSON aggregates and of wide `numeric` values too.
A window raised `22004` for the NULL that stands for a failed frame bound. It now gets a valid operand there, and its partition fails.
`WindowChecks` turns an invalid frame offset, and an invalid argument of `ntile` or `nth_value`, into an error value.

**Test.** `unread_error_classes.slt`; `unread_operator_errors.slt`.

**Cost.** Only in the second execution, after an error. Not measured.
