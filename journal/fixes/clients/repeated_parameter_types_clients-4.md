# clients-4: a repeated untyped parameter got another type than in PostgreSQL

Found by an independent tester (a model). In `SELECT count(*) FILTER (WHERE delivered_at <= $1) ... WHERE shipped_on <= $1`, the parameter became a date and lost its time of day.
`INSERT ... VALUES ($1, $1)` into a date and a timestamp stored midnight, where PostgreSQL raises 42P08.

**Cause.** The first reference decides the type. The binder reads `WHERE` and `GROUP BY` before the select list, PostgreSQL the reverse, and a second type was
not compared with the first.

**Fix.** The binder cannot change its order, since a select list refers to the grouping keys. If an untyped parameter has several references,
`Parameters.bindPlaceholders` adds a pass that only infers types, in PostgreSQL's order, and then binds with those. That pass converts the values of a
row or a `SET` list after it has read all, and raises 42P08. `text` beside `varchar` stays accepted, as it loses nothing. This also fixes a spurious 42803
for an expression with a parameter in both `GROUP BY` and the select list.

**Test.** `RepeatedParameterTest`. In a comparison of 30 statements with PostgreSQL 15, only `text` beside `varchar` differs in being accepted.

**Cost.** Such a statement is bound three times when it is prepared.

## access-2: a regression of the first fix

Another independent tester (a model) showed that `OVER (PARTITION BY due_on <= $1) ... WHERE delivered_at <= $1` had been right, and now lost rows: the first fix read
windows with the select list, whereas PostgreSQL reads them last. So two references were put into every pair of positions of 33 statement templates, and the 193 inferred
types were compared with PostgreSQL 15. Windows, an aggregate's `FILTER`, the subquery of `IN` or of a row comparison, `CASE` results, `MERGE` actions and a comparison with
`text` differed. All now follow PostgreSQL's order, and are in `RepeatedParameterTest`. A reference in a named window that no call uses is still ignored.

**drivers-2,** by another independent tester (a model), had the same cause in another form: the first reference of a parameter was bound differently from later ones, so a
`GROUP BY` expression did not match its copies (42803). The same change fixed it.
