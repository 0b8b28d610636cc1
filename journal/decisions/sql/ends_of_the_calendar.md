# The ends of the calendar

Closes K19, but for the last 276 years.

**Overflow in a filter.** `day - 10 < constant` becomes a range of `day`, and returned rows whose subtraction overflows. Keeping the subtraction had been measured
at 37 instead of 21 ms. Now a range that includes a failing end of the calendar gets a second conjunct, which evaluates the function only within 1,000 years of the ends.
A scan omits it for each segment whose header lies within those bounds, so summaries still apply. Its cost was not timed. A row outside the range raises no error, as with any conjunct that another one precedes.

**Dates before 4714 BC.** `COPY TO` refused them, so that a backup could always be restored. Now it prints them, and `restore` sets `convoy.allow_out_of_range_times`.
Accepting them in all input was rejected, because PostgreSQL refuses them.

**Timestamps after 294000** raise 0A000 instead of 22008; arithmetic that passes 294247, the end of 64 bits, still raises 22008. PostgreSQL counts from 2000 and Convoy
from 1970. Its epoch would change every stored timestamp, block range, log entry and shard hash. That was not tried.
