# K19: the range of dates and timestamps

Documented as a limit; confirmed by an independent tester (a model).

**Symptom.** `date '4714-11-24 BC' - 10` was used by filters and aggregates without an error, and `date '300000-01-01'` was refused.

**Cause.** Adding a small constant was unchecked so that the optimizer could move it, and dates ended where every one converts to a timestamp.

**Fix.** Every result is checked. Dates end with 5874897 as in PostgreSQL, and the conversion to a timestamp checks its range. Timestamps end with 294000 instead of 290000. So
the late values that released builds stored without a check are valid now: they can be read, backed up and restored.

Casts to a timestamp, `date_trunc`, `AT TIME ZONE` and `make_timestamp` were missed at first, and are checked too. `extract` reads a date without converting it.

**Values before 4714 BC.** Released builds could store them, and `timestamptz '4714-11-24 00:00+00 BC'::date` gives one west of UTC, as in PostgreSQL. They are printed, so `RETURNING` needs
no check. A write and `COPY TO` refuse them and name the column, and `backup` adds the table. Such a backup could be restored only if input accepted dates that PostgreSQL refuses.

**Test.** `single_values.slt`, `calendar_limits.slt` and `TimeRangeTest`. By hand, a directory of 1ab9eb4e with `4714-11-14 BC` was opened: the row was printed, `backup` named its table and
column, and succeeded after an `UPDATE`.

**Cost.** The optimizer still treats these operations as unable to fail; otherwise no trailing-window join could use a range. See [templates-2](../optimizer/unguarded_date_arithmetic_templates-2.md).

**What remains, and why.** Each has a file `known-issues/K19_*.slt`.

- A stored timestamp counts microseconds from 1970 in 64 bits, which end in 294247. PostgreSQL's 294276 would need another encoding, and with it other hashes and shards.
- `WHERE day - 10 < constant` on a table becomes a range of `day`, and so gives the arithmetically right rows where PostgreSQL overflows. Keeping the subtraction as a second
  conjunct was tried, written in SQL: the median of six counts of 10 million rows rose from 21 to 37 ms on a busy machine. That still misses `day - 10 > constant`, whose range excludes
  the failing row; without the range, that count rose from 16 to 30 ms, and reads all history. Both only replace right rows by an error. On `VALUES`, where nothing is pruned, the subtraction stays.
- The overflow of a row that is not read fails a query whose result has begun; see [K16](../optimizer/errors_of_stored_queries_K16.md).
