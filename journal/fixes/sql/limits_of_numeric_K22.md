# K22, K36: numerics at their limits

K22 was found with PostgreSQL's regression suite, K36 by a model's test of careless use.

**Symptom.** `10.0 ^ -2147483648` had 1,000 fraction digits instead of 16, and took 6 s; `10.0 ^ 2147483647` took 11 s to fail. A sum, quotient or rounded value
could exceed 131,072 digits, which no input accepts again. A product beyond 16,383 fraction digits failed instead of being rounded. `1e400::float8` of a column was `Infinity`.

**Cause.** `BigDecimal.pow` ends at an exponent of 999,999,999, so larger ones took the path for fractions, which computed 6,000 digits of a logarithm even for a
result of zero. `BigDecimal.pow` does not poll for a cancellation.

**Fix.** Integer powers square in a loop that polls, and so does `factorial`. Series divide at a fixed scale, and logarithms get only the digits that the result needs.
All operators check the range of their result. A replacement for `stripTrailingZeros`, which was suspected to be quadratic, was removed again: its test passed without it.

**Test.** `single_values.slt`, `LongValueTest`. Of about 50 operations on numerics of up to 130,000 digits, the slowest now takes 0.6 s (1.1 s in PostgreSQL), in steps that poll.

**Cost.** The optimizer still assumes that addition cannot fail, as it did for multiplication. So a sum of 131,072 digits can fail in a row that the query does not read.
