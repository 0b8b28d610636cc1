# replicas-4: a duplicate process can replace a healthy one

Found by an independent tester (a model). With the link between nodes 2 and 3 down, a second process with the id 3 and an empty directory took over,
and the first was fenced. No row was lost. This is open.

**Cause.** A peer can ping the previous process only over its own connections. Without one, it cannot tell a duplicate from a replacement, admits it, and
passes that on. See [leads-1](two_processes_one_node_id_leads-1.md).

**Tried.** Letting the refusal of another peer fence the new process anyway fenced both. Making peers defer every empty node for 2 s was rejected without
a trial: an empty node must hear of a cluster within 1.5 s, before it may found one.

A duplicate could ask every peer before it greets any. That was not built: it would delay each start beside a silent peer, and cannot help if the duplicate reaches only peers that
do not reach the first process, as in the test. They see the same messages as from a replacement.

**Test.** `KnownRecoveryIssueTest`, which is expected to fail.
