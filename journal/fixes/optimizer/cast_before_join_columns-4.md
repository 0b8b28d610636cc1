# columns-4: a cast failed for a row that a join excludes

Found by an independent tester (a model).

**Symptom.** `g a JOIN (SELECT id, t::int AS q FROM g) b ON a.id = b.id WHERE b.q > 1 AND a.k = (SELECT ...)` raised 22P02 for a row without a
partner.

**Cause.** `b.q > 1` filters its table before the join.

**Fix.** None. The outcome depends on the plan in PostgreSQL 15 too: it answered the query before `ANALYZE`, and raised 22P02 after it. 1ab9eb4e also
raises it. The tester saw one variant pass on 5fa0aaa5; with the six rows of the report, it failed there too.

**Test.** None, because either outcome is valid.

**Cost.** None.
