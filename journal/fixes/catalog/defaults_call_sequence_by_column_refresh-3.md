# refresh-3: Two defaults call one sequence column by column

Found by independent test, refresh-3. Open.

**Symptom.** Two columns have the default `nextval('s')`. An `INSERT` of two rows gives them (30, 32) and (31, 33), where PostgreSQL 15 gives (30, 31) and (32, 33). No value repeats.
Release 0.3.0 does the same for constant rows. It gave PostgreSQL's result for `VALUES (5), ((SELECT max(v) FROM r))`, so that form is a regression.

**Cause.** From the results, each default is evaluated for a whole batch of rows; this was not traced. Rows with subqueries used to arrive one by one, and are sorted into one batch since evaluation-4.

**Fix.** None was tried.

**Test.** `known-issues/refresh-3_defaults_of_one_sequence.slt` is expected to fail.

**Cost.** None; the product is unchanged.
