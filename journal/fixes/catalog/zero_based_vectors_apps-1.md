# apps-1: a catalog query missed the first column of a primary key

Found by an independent tester (a model).

**Symptom.** `indkey[generate_subscripts(indkey, 1)]` returned `a, b` for the key `(c, a, b)`. 1ab9eb4e returned all three.

**Cause.** The fix of [connectors-5](index_reflection_connectors-5.md) made only subscripts start at 0. Slices, casts and the functions that return a
subscript still counted from 1.

**Fix.** `ZeroBasedArrays` converts all of these, also for `indclass` and `indcollation`. A cast to an array keeps the lower bound. `array_dims` and
`array_positions` raise `0A000`.

An array value has no lower bound, so such a cast is printed without PostgreSQL's `[0:2]=`, and an array that is built from a vector, as by `||`,
starts at 1.

**Test.** `catalog_vectors.slt`.

**Cost.** None.
