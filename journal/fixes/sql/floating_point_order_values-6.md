# values-6, values-10, optimizer-6, suites-4: floating-point results in another order of operations

Found by independent testers (models).

**Symptom.** `width_bucket(0.3::float8, 0, 0.9, 3)` was 1. `date_part` of fractional seconds differed in the last digit, `to_timestamp(double precision)` by a
microsecond at ties, and `avg` of negative zeros was `-0`.

**Cause.** Convoy rounded at other steps than PostgreSQL. Its `date_part` was the nearer value, but an equality with a value that PostgreSQL computed failed.

**Fix.** The same operations in the same order. A decomposed average adds zero to its sum. The optimizer no longer turns `date_part('epoch', a - b) <= limit` into
an exact range if `limit` has a fraction and exceeds a day, because the two now differ at the bound.

**Test.** `single_values.slt`. **Cost:** a join on such a limit compares all pairs; `extract` keeps its range.
