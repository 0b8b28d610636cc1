# wire-13: a subscription missed two renames

Found by independent test, wire-13.

**Symptom.** After a local `ALTER TYPE ... RENAME`, exchanged labels kept their old order. A `regclass` value kept the old name of its table.

**Cause.** The enum was found by name. No version covers the names that such a value prints.

**Fix.** The enum is found by id, as for subscriptions-6. The version of a `reg` type or `aclitem` covers the names of all objects of its kind. A version over only the older objects was not built: it would miss a new table that is renamed. **Still open:** an object that is created, referenced and dropped between two catalog reads leaves its name, where the source prints an OID. A rename during a copy shows early, until the next copy.

**Test.** `SourceChangeTest.followsLabelsOfLocallyRenamedEnum` and `followsRenameOfReferencedObject`. `KnownSubscriptionIssueTest` shows the open part.

**Cost.** Such a table is copied once after the upgrade, and whenever an object of that kind is created. The names are read before each commit; not measured.
