# assumptions-2: a key with a generated column matched another row

Found by independent test, assumptions-2.

**Symptom.** An update and a delete changed the first row with the published part of the key.

**Cause.** pgoutput omits generated columns from the identity, and the rest was taken as unique.

**Fix.** As for assumptions-1. A change without any identity column copies the table.

**Test.** `SourceChangeTest.followsChange`, the two cases of a generated key.

**Cost.** As for assumptions-1.
