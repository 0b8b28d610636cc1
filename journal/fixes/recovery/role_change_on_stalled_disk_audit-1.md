# audit-1: a role change waited for the leader's stalled disk

Found by an independent tester (a model).

**Symptom.** The metadata leader's disk stalled while another node committed a role change. That got `08007` after 15 s, and the node's other commits
waited behind it.

**Cause.** The fix of [acks-4](../catalog/uncommitted_password_acks-4.md) saves a file before it proposes the change. That save was no pending proposal, so it
neither started a probe of the disk nor failed after the handover.

**Fix.** The save counts as a pending proposal.

**Test.** `StalledDiskTest.commitsARoleChangeWhosePositionTheLeaderCannotSave`.

**Cost.** None.
