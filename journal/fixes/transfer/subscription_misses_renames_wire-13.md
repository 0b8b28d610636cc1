# wire-13: a subscription missed two renames

Found by independent test, wire-13.

**Symptom.** After a local `ALTER TYPE ... RENAME`, exchanged labels kept their old order. A `regclass` value kept the old name of its table, or the name of a table that was created and dropped between two catalog reads.

**Cause.** The enum was found by name. No version covered the names that such a value prints, and the stream prints those of the writing transaction.

**Fix.** The enum is found by id, as for subscriptions-6. The version of a `reg` type or `aclitem` covers the names of all objects of its kind. `StreamedNames` accepts a streamed name only if an object has had it since before the slot's `catalog_xmin`, and else copies the table. Roles have no readable `xmin`, and the text of a function, an operator or a composite value depends on several rows, so each such value copies. `TemporaryNames` covers temporary objects while a stored value names one.

`COPY` prints the latest names, so a rename or drop during a copy showed early, and stayed if it was reverted before that copy ended. `CopiedNames` now collects the OIDs in the copied values, also inside arrays, domains, ranges and composite values. It compares the versions of their catalog rows in the snapshot and after the copy, which starts again if they differ. The check follows the last table with such a column, and other objects do not count, so unrelated DDL repeats nothing. Printing from the snapshot would never restart, but would repeat the output function of each type in SQL; it was not built.

After a new version without a new name, the second read of interval-2 must give the same text. A part of that read counts only if the objects that it names have equal versions before and after it; otherwise it is repeated with half of its pages. The hash is a sum over the rows, so the parts add up.
A role's row has a version only in `pg_authid`, which `pg_read_all_data` can read, as in the manual's set-up. For any other user, a table that names a role is always read twice, each range directly after its load (mirror-1).

**Still open:** for such a user, a role that has the same other name within both reads, and its own name at each check. No view shows the version or the address of that row, the statistics come late, and the user cannot lock it. Printing the names from the snapshot would need the output function of each enclosing array, record and range in SQL, and `aclexplode` gives no OIDs for an item without privileges; it was rejected by reading.

**Test.** `SourceChangeTest`: `followsLabelsOfLocallyRenamedEnum`, `followsRenameOfReferencedObject`, `followsDropOfReferencedTemporaryTable`, `streamsNamesOfOlderObjects` and three cases of `followsChange`.
For the copy, `copiesNameThatObjectHasInSnapshot` and `SourceTransactionTest.repeatsCopyIfReferencedObjectIsRenamed`, whose nine cases failed first, and `continuesCopyIfReferencedObjectsKeepNames`. `repeatsCopyIfRenameIsRevertedWithinRead`, which failed first, covers the second read. `KnownSubscriptionIssueTest` shows the open part.

**Cost.** Such a table is copied once after the upgrade, whenever an object of that kind is created, and for a value that names a recently altered object. The names are read before each commit, and a copy scans such a table twice. If a referenced object is renamed or dropped during each copy of that table, the copy never ends, and `last_error` says why. The same holds if one is altered during 200 consecutive parts of the second read. On a shared machine, a million rows took 4 s without DDL, and 8.5, 19 and 39 s with a `TRUNCATE` and a `GRANT` of referenced objects after pauses of 50, 10 and 2 ms.

**Ended in 0.4.0.** A copy that names a role stops the subscription unless its user can read `pg_authid`. The extra read for other users is gone. Test: `SubscribedTextTest.stopsAtNameOfRoleWithoutAccessToItsVersion` and `copiesNameOfRoleThatIsRenamedDuringBothReads`.
