# reports-8: a policy whose whole condition is a scalar subquery was a syntax error

Found by independent test, reports-8.

**Symptom.** `USING ((SELECT ...))` gave 42601.

**Cause.** The tokenizer marks the outer parenthesis as that of a query, which the rule did not accept.

**Fix.** It accepts both kinds.

**Test.** `StoredTextTest.keepsTheRowsOfAPolicy`.

**Cost.** None.
