# K30: a snapshot copy hung when its source deleted its replica

Seen once by the history check, and not analysed then. It did not repeat.

**Likely cause.** By JRaft's source, a failed request for a file is tried three times, a second apart, and the copier then goes on with every remaining file. With a few hundred files that exceeds the check's 90 s.
466363f1 made the first failure end the copy, and the hang has not been seen since.

**Tried.** `InterruptedCopyTest.finishesACopyWhoseSourceDeletesItsReplica` holds a copy after its manifest until the source has deleted its replica. The copy finished from the other replica in all 6 runs.
The code was also read for an exception between two requests, which would leave JRaft's copier waiting for good. The transport reports every failure through its future, so none was found.
