# values-9: Joining the elements of a jsonb array exhausted the heap

Found by independent test, values-9.

**Symptom.** `FROM manifests, jsonb_array_elements(document) JOIN loads ...` on one document of 550 kB failed with 53200, and ended the node.

**Cause.** The function was unnested with the document as its key, so each of 2,500 elements carried a copy. The join did begin to spill, but `BuildTable.spillRows` copied 2,048 rows at a time whatever their width: a second copy of the whole table, when memory had just run out.

**Fix.** `spillRows` copies about 2 MiB at a time. `LateralExpansion` evaluates an inner lateral function on the outer rows, without a key, and `ExpandOperator` repeats a wide input row without copying it. In a `LEFT JOIN` or a scalar subquery the document is still a key, which takes quadratic time, and spills.

**Test.** `ExtremeInputTest.joinsElementsOfLargeArray` and `spillsJoinOfElementsThatCarryTheirArray`.

**Cost.** A spill measures each row. Not measured.
