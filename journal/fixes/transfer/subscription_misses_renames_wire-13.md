# wire-13: a subscription missed two renames

Found by independent test, wire-13.

**Symptom.** After a local `ALTER TYPE ... RENAME`, exchanged labels kept their old order. A `regclass` value kept the old name of its table.

**Cause.** The enum was found by name. No version covers the names that such a value prints.

**Fix.** The enum is found by id, as for subscriptions-6. **Still open:** `regclass`, as under leads-6.

**Test.** `SourceChangeTest.followsLabelsOfLocallyRenamedEnum`.

**Cost.** None.
