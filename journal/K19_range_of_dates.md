# K19: the range of dates and timestamps

Documented as a limit; confirmed by an independent tester (a model).

**Symptom.** `date '4714-11-24 BC' - 10` was used by filters and aggregates without an error, and `date '300000-01-01'` was refused.

**Cause.** Adding a small constant was unchecked so that the optimizer could move it, and dates ended where every one converts to a timestamp.

**Fix.** Every result is checked. Dates end with 5874897 as in PostgreSQL, and the conversion to a timestamp checks its range. Timestamps end with 294000 instead of 290000. So
the late values that released builds stored without a check are valid now: they can be read, backed up and restored.

**Test.** `single_values.slt`. The tests of refused writes use the new ends.

**Cost.** The optimizer still treats these operations as unable to fail; otherwise no trailing-window join could use a range. So a value within the offset of an end of the range can
raise 22008 in a row that the query does not read, or in a bound that a rewrite derives.

**What remains, and why.**

- A stored timestamp counts microseconds from 1970 in 64 bits, which end in 294247. PostgreSQL's 294276 would need another encoding, and with it other hashes and shards.
- `extract`, `to_char` and the other functions that convert a date to a timestamp raise 22008 after 294000.
- `WHERE day - 10 < constant` on a table becomes a range of `day`, and so gives the arithmetically right rows where PostgreSQL overflows. Keeping the subtraction as a second
  conjunct was considered. It would cost every such filter its answer from block summaries, only to raise an error. On `VALUES`, where nothing is pruned, the subtraction stays.
- A value before 4714 BC that a released build stored still fails on output and in a backup. Printing it would give a backup that cannot be restored, unless input accepted dates that
  PostgreSQL refuses. `WHERE day < '4714-11-24 BC' AND isfinite(day)` finds such rows for an `UPDATE`.
