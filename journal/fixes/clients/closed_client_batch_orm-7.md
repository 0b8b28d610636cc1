# The large batch of a killed client committed later

Found by an independent tester (a model). A batch of 1,500 updates waited for a lock, its client was killed, and the batch committed once the lock was free.
`CommandWatcher` looked for the end of the input only within the next 64 KiB, and only during a single command of over 250 ms.

When the pending messages fill that buffer, it now writes a `ParameterStatus`. A closed socket answers with a reset, the next such write fails, and the connection ends.
The 250 ms now count from the start of the batch. A larger buffer was rejected: it takes memory for every client, and any size can be exceeded.
A batch that ends before the second write still commits.

Test: `SessionRetentionTest.rollsBackTheLargeBatchOfAClosedConnection`. Cost: 26 bytes four times a second, while a long batch has over 64 KiB pending.
