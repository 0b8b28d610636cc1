# An inner condition that fails for many unread rows is slow

Found by an independent tester (a model).

**Symptom.** With `p.cost / p.weight > 9` in a range subquery, and 2 million rows of which a third fail and are never read, a query takes 3.1 s.
1ab9eb4e takes 0.12 s.

**Cause.** By reading: since the fix of connectors-2, the condition runs before the join with the keys, and each failing row throws an exception.

**Fix.** Open, and none was tried.

**Test.** None: a constant factor cannot be tested without depending on timing.

**Cost.** None.
