# A node that died during a load blocked the large writes of others

Bugs core-5 and core-4, found by an independent tester (a model).

**Symptom.** After `kill -9` of a loading gateway, an insert of 5,000 rows through another node took 10 s (core-5). On a nearly full disk, deletes failed with 53100 beside the refused inserts of
other sessions (core-4).

**Cause.** The dead node's reservations filled the leader's window of 8 MiB, and had no owner, so only their timeout freed them. The deletes shared a log entry with an insert, and a leader refuses
whole entries.

**Fix.** A reservation names its sender. The leader pings the senders of unused ones, and releases those of an unreachable node, which also covers a pause. A gateway sends
each command of a refused entry again by itself.

**Tests.** `ByteWindowTest.releasesAdmittedAndWaitingTicketsOfDeadSender`, `DeadSenderTest`, `RefusedWriteTest`.

**Cost.** A refused small write takes two requests. A reservation that came through a relay still waits for its timeout.
