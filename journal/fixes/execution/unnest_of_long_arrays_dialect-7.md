# dialect-7: `unnest` of an array column takes quadratic time

Open. Found by an independent tester (a model). Build 1ab9eb4e has it too.

**Symptom.** On 7 rows, `SELECT sum(v) FROM tracks s, unnest(s.samples) v` takes 0.19 s for arrays of 1,000 elements, 1.09 s for 4,000, and over 8 s for 16,000.
In a select list, `unnest` takes 0.09, 0.36 and 3.56 s.

**Likely cause.** In the plan, the whole array is a key above `Expand`, so it is hashed and compared for each element. The select list was not traced.

No fix was tried: another key changes the plans of correlated queries, and the answers are late, never wrong. `known-issues/dialect-7_unnest_of_long_array.slt` shows it.

The fix of [values-9](lateral_array_join_values-9.md) made the inner join linear, so that test passed. It now has a `LEFT JOIN`, which is still quadratic.
