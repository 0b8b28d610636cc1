# bounds-7: a backup with an overflowing index predicate could not be restored

Found by an independent tester (a model), in the fix of [K19](../sql/range_of_dates_K19.md).

**Symptom.** 1ab9eb4e stored `4714-11-24 BC` under an index `WHERE valid_from - 1 < signed_on`. After the upgrade, `backup` succeeded and `restore` failed with `date out of range`,
which named no index. So did an `UPDATE` of that row.

**Cause.** Date arithmetic is now range-checked, also in the predicate that each written row is tested with.

**Fix.** The error names the index. `restore` drops that index, loads the remaining parts, prints it after `left out:` and exits with 3.

**Test.** `IncompleteRestoreTest`. **Cost.** The failed part is loaded again for each such index.

**What stays.** A write of such a row is refused, as in PostgreSQL, until the date is changed or the index dropped. Treating the failing predicate as false was rejected without a trial:
a query would then omit the row with the index, and raise the error without it.
