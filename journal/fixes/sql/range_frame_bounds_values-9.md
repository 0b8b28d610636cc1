# values-9, K18: RANGE frames at the limits of a type

Found by an independent tester (a model). `RANGE 'Infinity' PRECEDING` on an infinite key had an empty frame, and a NaN offset was accepted. A bound that overflowed `bigint` raised 22003,
which was documented as K18.

**Cause.** The bound was the plain sum of key and offset.

**Fix.** `RangeFrameBounds` computes a `bigint` bound as `numeric`. For an offset that is not a constant below 1e290, it makes an overflowing floating-point bound
infinite, and lets an infinite offset from the opposite infinity admit all numbers. Saturating an integer would be wrong: `1 FOLLOWING` of the largest value
would include that value.

**Test.** `range_frames.slt`, recorded from PostgreSQL 15. **Cost.** A `RANGE` frame with an offset sorts a `bigint` key as `numeric`; not measured.
