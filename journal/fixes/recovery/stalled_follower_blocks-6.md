# A write hung if one replica was down and the disk of another was stalled

Bug blocks-6, found by an independent tester (a model).

**Symptom.** An `INSERT` got no reply in ten minutes, instead of 57P03.

**Cause.** The stalled follower answered heartbeats from memory. So the leader kept its quorum, and its proposals neither committed nor failed.

**Fix.** A replica refuses Raft calls while a write to its log is overdue by 30 election timeouts. A leader without another follower then steps down.
The 1.5 timeouts after which a stalled leader hands over were rejected: a slow disk would then cost the group its leader.

**Test.** `StalledFollowerTest`.

**Cost.** Beside a down node, a stall above 30 s causes an election.
