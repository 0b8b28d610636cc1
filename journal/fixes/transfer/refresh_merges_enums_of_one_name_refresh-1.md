# refresh-1: A refresh stores a renamed enum and the new enum of its name as one

Found by independent test, refresh-1. Open. It remains after the fix of [mirror-3](refresh_merges_rotated_enums_mirror-3.md). Release 0.3.0 passes the reproduction with a disabled subscription; f95972d6 does not.

**Symptom.** The source renames `status` to `status_old`, creates `status` again with the same labels, and publishes a new table that uses it. After `REFRESH PUBLICATION`, both tables have one local enum.
`enum_range` of the previous table shows the labels that the new enum gets, and adding the same label in different positions fails the subscription.
It happens if no table is rotated and the subscriber has not yet applied the rename, or if a local table shares the enum.

**Cause.** `EnumWriter.prepareEnum` reuses a local enum with equal name and labels, although it stores another published enum.
`waitForReusedNames` and `releaseReusedNames` act only if a table's name is reused, and a shared enum never follows a rename.

**Fix.** None was tried. Waiting for the subscription before the refresh avoids the first case, and renaming the local enum avoids the second.

**Test.** `KnownSubscriptionIssueTest.separatesRenamedEnumFromNewEnumOfItsName` is expected to fail.

**Cost.** None; the product is unchanged.

**Ended in 0.4.0.** A refresh follows the rename of each enum whose name a new table's enum has taken, and never reuses a local enum that stores another published one. Test: `SubscribedTextTest.separatesRenamedEnumFromNewEnumOfItsName`.
