# wire-10: WAIT succeeded on a failed subscription for a commit that it lacked

Found by independent test, wire-10.

**Symptom.** After a restore of the source, its new LSNs were below the applied one.

**Cause.** `WAIT` compared the LSNs before it read the state.

**Fix.** A failed subscription raises 55000 for every LSN. **Still open:** until the subscriber has reconnected, or while it is disabled, the restore is unknown. An LSN does not name its log, so `WAIT` would have to ask the source.

**Test.** `SourceSettingsTest.detectsNewSlotOnOtherLog`. `KnownSubscriptionIssueTest` shows the open part.

**Cost.** None.
