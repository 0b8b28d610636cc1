# A starting subscriber terminated `DROP SUBSCRIPTION`

Found by `SubscriptionTest` on an overloaded machine.

**Symptom.** Once, `DROP SUBSCRIPTION` failed with "terminating connection due to administrator command". The subscription stayed, and ten later tests failed with it.

**Cause** (read). Before it streams, a subscriber terminates the process that holds its slot. The statement's own connection holds the slot while it drops it.

**Fix.** Only a replication connection is terminated.

**Test.** `SlotTerminationTest`.

**Cost.** None.
