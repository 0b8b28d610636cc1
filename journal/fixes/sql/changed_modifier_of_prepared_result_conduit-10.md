# conduit-10: pgjdbc rounded a numeric column to its old scale

Found by independent test, conduit-10.

**Symptom.** After `ALTER COLUMN ... TYPE numeric(10, 4)`, a prepared statement returned 1.23 for 1.2345.

**Cause.** `PreparedQuery` compared the names and type OIDs of the result, but not the modifiers, which the driver caches.

**Fix.** A changed modifier raises 0A000, so that the driver prepares the statement again. Comparing all modifiers failed: an execution folds its parameters, and so can have another modifier than the description. So a column counts only if the client was told a modifier, and neither the declared nor the derived one is still equal. Unlike PostgreSQL, a column that gains a modifier raises no error.

**Test.** `DomainParameterTest.failsOnlyAfterAChangeOfADescribedModifier`.

**Cost.** Not measured.
