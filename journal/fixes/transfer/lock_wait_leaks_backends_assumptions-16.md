# assumptions-16: each retry left a backend waiting for a lock

Found by independent test, assumptions-16.

**Symptom.** While a published table was locked, the source gained a waiting backend every 30 s.

**Cause.** The socket timed out, but a backend that waits for a lock does not notice that.

**Fix.** `lock_timeout` is 20 s, below the socket's timeout. Only the creation of a slot has none.

**Test.** `SourceSettingsTest.leavesNoBackendWaitingForLock`.

**Cost.** None.
