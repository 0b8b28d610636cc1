# rollout-3: a lateral set-returning function fails for a row without a match

Found by independent test, rollout-3.

**Symptom.** `jsonb_array_elements` in a lateral subquery raises 22023 for an outer row that the subquery's other table rejects. PostgreSQL answers, and 0.3.0 fails too.

**Cause.** The plan with error columns let set-returning functions and their arguments raise their errors at once, since a failed call has no row to carry one.

**Fix.** `ErrorSets` adds a set of one row for a failed call. `SetChecks` finds the errors with which a function rejects its arguments. An error in the middle of a set, such as the overflow of a series of timestamps, is still raised at once.

**Test.** `unread_operator_errors.slt`; `RandomErrorTest`.

**Cost.** In the second execution, after an error, the function starts twice for each row; not measured. A node of 0.3.0 lacks the check, so it is used only after `finalize-upgrade`.
