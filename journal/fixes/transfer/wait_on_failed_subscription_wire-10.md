# wire-10: WAIT succeeded on a failed subscription for a commit that it lacked

Found by independent test, wire-10.

**Symptom.** After a restore of the source, its new LSNs were below the applied one. `WAIT` returned on a failed or disabled subscription, and before the subscriber had noticed the restore.

**Cause.** `WAIT` only compared the LSNs, and an LSN does not name its log.

**Fix.** A failed subscription raises 55000 for every LSN. Otherwise `LsnWaiter` has the subscriber query the source over the connection on which it checked the history, and then reads the position again. For a disabled subscription, the gateway connects, and requires that the source has not restarted. A connection for every `WAIT` was not built: it would use up the source's connections. While the subscriber's node runs 0.3.0, `WAIT` keeps that release's rule.

**Test.** `SourceSettingsTest.waitsForCommitOfRestoredSource` and `detectsNewSlotOnOtherLog`.

**Cost.** One request and one query on the source for each `WAIT`; not measured. While the source is unreachable, `WAIT` does not return, even for an applied LSN.
