# optimizer-15: A view with an ordered aggregate differed from itself

Found by independent test, optimizer-15.

**Symptom.** `string_agg(label ORDER BY rank)` had two values in a statement that named its view twice.

**Cause.** Any `ORDER BY` of an aggregate counted as a total order.

**Fix.** `RepeatedAggregates` computes the aggregate once unless its sort keys are unique within a group, or include the arguments.

**Test.** `RepeatableQueryTest`.

**Cost.** Such a repeated aggregate is spooled. Not measured.
