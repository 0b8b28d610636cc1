# Expression evaluation

**Problem.** Every function must equal PostgreSQL's in value, type and SQLSTATE, and the few that dashboards run on
millions of rows must cost about a nanosecond. Figures are ns per row on one core: batches of 2,048 random rows, best of
eight passes, on a shared and heavily loaded machine, so treat less than 2x as noise.

## One definition, optional fast paths

A function is defined once, on boxed values. A fast path on primitive arrays may decline a batch (an overflow, an
infinity, a zero divisor), and the boxed body then evaluates it and raises the error. So the loops have no error handling
and need not skip NULL rows. We did not write a loop per combination of flat and constant operands: a constant is expanded
once into a reused buffer.

| Expression | Boxed or generic | Fast path |
|---|---|---|
| `greatest(a, b)`, `nullif(a, 0)` | 41, 17 | 0.7, 0.3 |
| `sqrt(f)` | 22 | 2.7 |
| `s = 'constant'`, no dictionary, other length | 9.4 | 1.1 |
| `s \|\| 'x'` | 72 | 26 |
| `numeric(15,2) * 100` | | 0.3 |

Still boxed: numeric division (90 to 130), `extract(epoch FROM a - b)` (66), `to_char` (200), regular expressions (300).
A quotient keeps 16 fraction digits, so most averages exceed 18 digits and need a `BigDecimal` anyway.

## Comparing with an average

`cost > 1.2 * (sum / count)` costs **331** evaluated exactly. `Approximation` computes each side in doubles with an error
bound, and only rows whose intervals overlap, or whose divisor may be zero, are evaluated exactly: **7.1**. Multiplying
both sides by the count was rejected, because PostgreSQL rounds the quotient and a near tie would change its answer.

## Selection vectors or flags

The first version narrowed a row list operand by operand, for AND, OR, CASE and COALESCE alike. A profile of the freight
queries showed 5 ns for an OR and 8 ns for `coalesce(count, 0)`, a quarter of q12. Operands that are cheap and cannot fail now
run on all rows and combine as byte flags: 1.2 for an OR of three, 0.2 for that COALESCE, 0.6 for a CASE. The first version
remains for operands that can fail or read text.

## What can fail

`ship_date - 30` overflows for one month in 4714 BC, and an expression that can fail may not move past a join. We end the
date range at the year 290,000, which leaves room in 64 bits, and do not check constant offsets of up to a century; output
checks the range instead. The shorter range also keeps a cast from date to timestamp from failing.

## Pruning through functions

`shipped_at::date = d` has to become a range of `shipped_at`. Instead of an inverse per function, `MonotonicComparisons`
finds both bounds by binary search with the function itself. Adding months is excluded: January 30, 23:00 maps to a later
time than January 31, 01:00. So are zones with daylight saving time.

## Differences that the comparison with PostgreSQL found

The first run of `ExpressionTest` differed in four expressions. `power(numeric)` chose its scale from an exact logarithm,
where PostgreSQL uses eight digits; fixed. The other three were taken out of the test: `cbrt(27)` is `3.0000000000000004` in glibc and
`3` here; `Infinity::numeric` is refused; and PostgreSQL reads some malformed zone names as POSIX rules, which we reject.

All three are tested again. The cube root is compared after rounding, because 3 is the exact answer and PostgreSQL's last digit is that of its C
library. The refusal of numeric infinity is asserted. Zone names with a POSIX offset are now read as PostgreSQL reads them, which exposed
the wrong answers listed in [differential_testing.md](../testing/differential_testing.md).
