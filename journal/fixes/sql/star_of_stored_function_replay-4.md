# replay-4: `alias.*` of a stored function changed from a row to a scalar

Found by independent test, replay-4. A regression of [reports-4](star_of_scalar_function_reports-4.md).

**Symptom.** For a function of 0.3.0 that returns `SETOF` a table with one column, `to_jsonb(port.*)` changed from `{"name": "Oslo"}` to `"Oslo"` in the upgrade. A view with `row_to_json(port.*)` raised 42883.

**Cause.** Release 0.3.0 stores such a function [like one with `RETURNS TABLE`](../../decisions/sql/meaning_of_stored_definitions.md), and every function that was not known to return rows counted as scalar.

**Fix.** A function with one named result column is now a row, a scalar, or ambiguous. An ambiguous one has the rules of 0.3.0: its alias is a scalar, and `alias.*` a row.
From cluster version 5 on, a new function records that it is a scalar, and a backup states that as `SET convoy.returns_row = off`.

`row_to_json(alias.*)` of a scalar function returns an object, as in 0.3.0. PostgreSQL raises 42883, but that would break stored views and quoted bodies.

**Not kept.** Elsewhere, `alias.*` of a built-in scalar function, or of one with an unnamed result, has PostgreSQL's meaning in stored definitions too. There 0.3.0 answered wrongly.

**Test.** `StoredDefinitionUpgradeTest.keepsTheRowOfAFunctionWithOneColumn`, seen to fail first.

**Cost.** One more field in a function. A backup with such a new function restores only into a finalized cluster (55000). Time is not measured.
