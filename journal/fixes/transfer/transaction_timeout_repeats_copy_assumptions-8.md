# assumptions-8: transaction_timeout repeated a copy without end

Found by independent test, assumptions-8.

**Symptom.** Each attempt on PostgreSQL 18 was terminated.

**Cause.** The connection reset every timeout but this one.

**Fix.** It resets it from version 17 on.

**Test.** `SourceSettingsTest.ignoresTransactionTimeout`.

**Cost.** None.
