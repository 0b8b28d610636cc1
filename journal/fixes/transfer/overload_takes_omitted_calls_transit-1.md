# transit-1: an overload took the calls of an omitted function

Found by independent test, transit-1. A regression of the fix of [steward-5](function_reads_changed_column_steward-5.md).

**Symptom.** `import` left out `get_fee(integer)`, which read a changed column, and kept `get_fee(numeric)`. The user's own `SELECT get_fee(1)` returned 2 instead of 100.

**Cause.** Only the dump's callers were left out with the function.

**Fix.** A function that is left out for a changed column, an operator or a collation takes its overloads with it.

**Open.** The overloads of a function that the cluster refuses, such as a procedural one, stay, as in 0.3.0. Omitting them was not tried: it would remove functions and views that import correctly today, and a built-in function can take such a call too.

**Test.** `ImportedMeaningTest.omitsTheOverloadsOfAFunctionThatUsesAChangedColumn`, which also expects the failure of the open part.

**Cost.** Those overloads must be created by hand. Each is printed.
