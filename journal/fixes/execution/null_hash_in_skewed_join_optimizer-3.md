# optimizer-3: a skewed join lost the keys that hash like NULL

Found by an independent tester (a model). With a mostly NULL key, a join lost the matches of the array `{NULL}` and of one `bigint`.

**Cause.** `ExchangeSender` recognized frequent rows by hash. That is consistent only if both inputs have the same list, but NULL is spread on
one input and not replicated from the other.

**Fix.** NULL is recognized by the null flag. The other users of hashes were read: `IndexRouter` compares values, and the operators that use
`SpreadKeyHashes` have equal lists on both sides.

**Test.** `ExchangeTest.joinsKeysThatHaveTheHashOfFrequentNull`. **Cost.** The key vector is flattened if NULL is frequent; not measured.
