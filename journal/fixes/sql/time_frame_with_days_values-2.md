# values-2: A `RANGE` frame over `time` counted the days of its offset

Found by independent test, values-2.

**Symptom.** `'1 day 30 minutes' PRECEDING` covered all earlier rows.

**Cause.** The key was cast to `interval`, and the whole offset added.

**Fix.** The months and days are removed before the offset is checked and added.

**Test.** `rare_values.slt`.

**Cost.** Not measured. No format changes.
