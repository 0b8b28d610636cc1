# access-5, access-7: a repeated time literal breaks a view, and with it a restore

Found by an independent tester (a model).

**Symptom.** A view with one `timestamptz` literal in both its select list and `GROUP BY` failed with 42803 in another time zone, and so did
`restore`. In `ORDER BY` it silently gave another order (access-7). Since the fix of clients-19, a prepared statement did too.

**Cause.** Literals are made absolute while they are bound. The second expression is matched by its syntax and never bound, so only one copy was
rewritten.

**Fix.** Tokens with the text of a rewritten literal that were not bound get the same value. If the bound copies have different types, the right one
is unknown, and the definition gets 0A000. A view that is already half rewritten must be created again.

**Test.** `StatementOutcomeTest.keepsATimeLiteralThatIsRepeated`, and the tester's reproduction, which failed before.

**Cost.** One more pass of the tokenizer, for text with such a literal.
