# volume-2: the procedure for a file backup omitted sequences and subscriptions

Found by independent test, volume-2.

**Symptom.** After the documented restore, an insert into a table with a `serial` column raised 55000.

**Cause.** Since the fix of N1, the sync records show that the backup lacks commits, so the restore is an accepted loss of metadata. The procedure named only its effect on indexes.

**Fix.** The behavior stays: the missing commits may have used sequence values, and nothing records how many. The procedure now has the steps for sequences and subscriptions.

**Test.** No new one. `RolledBackMetadataTest.copiesNoUncertainPositionOfSequence` covers the error and `setval`.

**Cost.** Compared with release 0.3.0, such a restore needs a `setval` for each small sequence, and a new copy for each subscription.
