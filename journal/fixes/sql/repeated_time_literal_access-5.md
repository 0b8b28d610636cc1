# access-5, access-7, templates-1: a repeated time literal breaks a view, and with it a restore

Found by an independent tester (a model).

**Symptom.** A view with one `timestamptz` literal in both its select list and `GROUP BY` failed with 42803 in another time zone, and so did
`restore`. In `ORDER BY` it silently gave another order (access-7). Since the fix of clients-19, a prepared statement did too.

**Cause.** Literals are made absolute while they are bound. The second expression is matched by its syntax and never bound, so only one copy was
rewritten.

**Fix.** Wherever the binder matches an expression by syntax, it pairs the literals of the two, and the copy gets the value of its original. A view that is
already half rewritten must be created again.

The first fix matched literals by their text, and refused a text that had two types. A second tester showed that this refuses ordinary views, and
with them the restore of a backup (templates-1).

**Test.** `StatementOutcomeTest.keepsATimeLiteralThatIsRepeated`, and the testers' reproductions, which failed before.

**Cost.** None.
