# The history check's clients moved to other nodes

**Symptom.** At e65c3eaa, four runs of 75 faults (seeds from 41000, 41100, 41200 and 41300) had 36, 13, 23 and 13 violations, all of availability. A client of one node failed when another node did.

**Cause.** The [tools now skip an unavailable host](../clients/unavailable_host_cursors-leads.md), and the check connected through the same method. After a restart of its own node, a client ran on the next one under its old label.

**Fix.** The check connects to exactly one host again. Its limits, workload and seeds are unchanged; [Fault testing](../../../docs/fault-testing.md#results) has the result.

**Cost.** None.
