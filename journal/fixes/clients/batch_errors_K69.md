# K69: a batch reports a duplicate key for its last statement

Open. A documented limit, which an independent tester (a model) confirmed.

Pipelined inserts are acknowledged while their rows are buffered, and replicated together. The shards find the duplicate afterwards. The transaction fails
and stores nothing, and the message has the key, so only the position is wrong.

No fix was tried. It needs either one round of replication per statement, or replies that are withheld until the flush and a map from keys to statements.
Withdrawing replies is not enough: the later Parse and Bind messages of the pipeline have taken effect, while the client would take them for skipped. That risks
wrong prepared statements, to correct only a position.
`KnownIssueTest` shows it.
