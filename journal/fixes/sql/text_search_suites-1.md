# suites-1: a text search ignores `statement_timeout`

Found by an independent tester (a model).

**Symptom.** `strpos` of 60,001 characters that almost match, in 1.5 million, ran for 306 s under a timeout of 1 s.

**Cause.** The search was quadratic. It polled for a cancellation, but a thread dump showed that a query without a table is evaluated while its rows are sent, where no check was bound.
That held for every function whose arguments are too long to fold. `replace`, `trim` and `translate` were quadratic without polling.

**Fix.** `LiteralPlans` binds the check for each batch. Long targets use the Knuth-Morris-Pratt search, `trim` a bit set and `translate` a map. `format` and `array_to_string` reserve memory
for their results.

**Test.** `LiteralCancellationTest`, `LongValueTest`. **Cost:** none measured.
