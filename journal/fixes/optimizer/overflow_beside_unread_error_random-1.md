# random-1: a comparison lost the overflow of one operand

Found by `RandomErrorTest`, seeds 1003255 and 1008728, once it generated other errors than divisions.

**Symptom.** After the error of an unread row in `l.share`, `l.share <> p.weight + 1` was true where the sum overflows. The query returned rows instead of `22003`.

**Cause.** An overflow becomes an error value only after one has been observed. The error of a comparison was computed for each operand, and so omitted the sum,
but its value was one `try` around both operands, which hid the overflow. `IS DISTINCT FROM` had the same mistake.

**Fix.** Such a comparison gets a `try` only around the operands that have an error value, so the overflow is raised and then confirmed.

**Test.** `overflow_beside_unread_error.slt`. Afterwards, 50,000 queries of `RandomErrorTest` passed: seeds 1000000 to 1024999 in both modes.

**Cost.** Only in the second execution, after an error. Not measured.
