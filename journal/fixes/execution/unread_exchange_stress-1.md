# stress-1: a join with a grouped subquery deadlocked

Found by an independent tester (a model). A join of one customer with a grouped subquery waited until its timeout, with idle CPUs.

**Cause.** An aggregate that may use run summaries creates its input operators at the first read. Workers with an empty build side closed it
unread, so nothing closed their inboxes of the broadcast below. Those paused the senders, for which the worker with the customer waited.

**Fix.** `WorkerState.discardExchanges` drops the worker's inboxes in a subtree. The two operators that create inputs late, that aggregate and
`Recursion`, call it when they close. The deferred operators in `execution` own their inputs, and close them.

**Test.** `ExchangeTest.discardsBroadcastBelowUnreadAggregate`. **Cost.** One walk over the subtree.
