# leads-1, suspicions-1: two processes voted under one node id

Found by an independent tester (a model). A paused node was replaced as documented, resumed, and formed a second majority in a partition. A duplicate
that was started by mistake lost an acknowledged row after one crash, without an error.

**Cause.** A voter was identified by its node id alone. The recovery gate assumes that the previous process is dead, and nothing made it so.

**Fix.** `Admission` in the transport admits one process per node id.

| Rule | Why |
|---|---|
| Processes are ordered by a generation, and the latest is admitted | A node that answers a gate's poll has then dropped the predecessor, which is what the gate assumes. |
| The table of latest processes is saved before that answer | A restart must not admit the predecessor again. |
| Each connection carries the table's changes before its next frame | With five members, the gate can pass without one of them. That one could count the predecessor's vote while the successor votes for another candidate. It needs the pre-vote of a member that was polled, and learns the change with it. |
| A new process is refused if its predecessor answers a ping within 2 s | A mistake must not stop a healthy node. Safety does not depend on this timeout. |
| A refused process stays alive, and fails every statement with 57P01 | A service manager would start it again, and the two would take turns. |

The generation starts from the clock, but a process that no peer has admitted yet moves past any later one that it is told of. So a slow clock costs one round trip.

A first version fenced both processes if one peer refused the new one while another, cut off from the old one, admitted it; another tester (a model) found that.
A process that some peer has admitted now ignores the refusal, and so replaces the old one. So one failed link lets a duplicate take over from a healthy
process; no write is lost by that. Making peers defer an empty node was rejected: it must hear of a cluster within 1.5 s, before it may found one.

Rejected without building them: a generation from the metadata log, because the gate must work without a leader; and a mark in the fenced process's directory,
because with `--replicas 1` that directory may hold the only data. A new process on it passes the gate like any old disk.

**Test.** `AdmissionTest` has one case per rule. `SecondProcessTest` starts a duplicate, and lets a replaced process reach a node with which it would be a majority.

**Cost.** A restart after a power loss can be admitted up to 2 s later. Each connection carries the table once, about 20 bytes per node. Protocol version 3.
