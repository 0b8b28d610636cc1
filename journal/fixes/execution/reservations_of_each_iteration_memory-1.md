# memory-1: a recursive query ran out of memory that it no longer used

Found while fixing connector-4. Release 0.3.0 has it too.

**Symptom.** A recursion that builds a value of 4 MB in each of 150 iterations raised 53200 on a node of 1 GB.

**Cause.** A function reserves its buffer until the query ends, and each iteration creates its functions again.

**Fix.** An iteration closes the reservations of its values once its rows are in the work table.

**Test.** `WideValueTest.releasesTheMemoryOfFunctionsAfterEachIteration`; seen to fail without the fix.

**Cost.** One scoped binding for each iteration; not measured.
