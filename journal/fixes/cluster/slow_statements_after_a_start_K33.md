# K33: `CREATE INDEX` and a read exceeded 20 s

Seen by the history check with the seeds 9011 and 9061, on starved machines.

**Tried.** Each seed ran 12 faults on three nodes, confined to two cores of a machine with a load average above 100. No statement of an unaffected node timed out. A scratch build logged slow steps of builds:
the plan took up to 8.3 s and a later step up to 7.7 s, both just after a restart. A build runs at least five in turn, so 20 s needs no further cause.

Slow reads did repeat. After a restart of nine one-core nodes, 18 simultaneous queries took 21 to 29 s, each in one attempt, and were right. In 25 s the nodes got 53 core-seconds,
and their threads waited 1,024 s for a core. That is starvation; nothing was changed.
