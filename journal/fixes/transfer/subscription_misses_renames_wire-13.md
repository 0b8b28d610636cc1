# wire-13: a subscription missed two renames

Found by independent test, wire-13.

**Symptom.** After a local `ALTER TYPE ... RENAME`, exchanged labels kept their old order. A `regclass` value kept the old name of its table, or the name of a table that was created and dropped between two catalog reads.

**Cause.** The enum was found by name. No version covered the names that such a value prints, and the stream prints those of the writing transaction.

**Fix.** The enum is found by id, as for subscriptions-6. The version of a `reg` type or `aclitem` covers the names of all objects of its kind. `StreamedNames` accepts a streamed name only if an object has had it since before the slot's `catalog_xmin`, and else copies the table. Roles have no readable `xmin`, and the text of a function, an operator or a composite value depends on several rows, so each such value copies. `TemporaryNames` covers temporary objects while a stored value names one.

**Still open:** `COPY` prints the latest names. So a rename or drop during a copy shows early, until the next copy, and stays if the rename is reverted before that copy ends. Restarting the copy would let recurring DDL on any referenced table stop the whole subscription. Printing from the snapshot would repeat the output function of each type in SQL, also inside arrays and composite values. Both were judged by reading, and not built.

**Test.** `SourceChangeTest`: `followsLabelsOfLocallyRenamedEnum`, `followsRenameOfReferencedObject`, `followsDropOfReferencedTemporaryTable`, `streamsNamesOfOlderObjects` and three cases of `followsChange`. `KnownSubscriptionIssueTest` shows the open part.

**Cost.** Such a table is copied once after the upgrade, whenever an object of that kind is created, and for a value that names a recently altered object. The names are read before each commit; not measured.
