# optimizer-6: `setval` was called for a row whose condition had failed

Found by independent test, optimizer-6.

**Symptom.** The statement raised its error, but the sequence was set, and repeated its values.

**Cause.** With error columns, a row whose condition fails passes the filter to carry its error.

**Fix.** A projection calls `setval` only for rows without an error. A plan with `setval` in any other operator, or in a subquery, gets no error columns, like one with other side effects. That rule alone would have made the usual `setval(s, (SELECT max(code::integer) ...))` raise the errors of unread rows.

**Test.** `sequence_call_order.slt`.

**Cost.** A statement with `setval` in a condition or a subquery expression raises the error of any row that it evaluates.
