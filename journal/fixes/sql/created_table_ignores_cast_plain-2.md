# `CREATE TABLE AS` dropped a cast to the derived type

Found by an independent tester (a model).

**Symptom.** `max(cost)::numeric(12,2)` gave a column without a scale, so later writes were not rounded. A column from `EXCEPT`, `INTERSECT` or `JOIN
USING` over two precisions gained a scale, and rounded them.

**Cause.** Binding omits a cast to the type that it has derived, so nothing marked the modifiers as declared. The three joins passed on the left
column with its declaration.

**Fix.** A select-list item keeps such a cast until simplification, and a nested one is recorded. The joins declare modifiers only if both sides have
the same.

**Test.** `declared_modifiers.slt`.

**Cost.** None measured. A table that was created before keeps its column types.

**binder-8.** The first version also recorded the casts of whole items. Under `DISTINCT` or `GROUP BY`, an equal item without the cast then gained a scale.
