# K63: a query failed with 08006 after a restart of 197 nodes

Seen once, before nodes [opened their connections in advance](../../decisions/cluster/cold_start.md). It did not repeat.

**By reading.** A query is repeated after 08006 for 10 s or 20 attempts, so the nodes must have missed pings for a long time, as they did during TLS handshakes then.

**Tried.** Nine starved one-core nodes without TLS or a warm-up were all killed and started five times. As soon as they were up, 18 clients sent a correlated query. None of 1,107 failed, although the first took
[up to 29 s](slow_statements_after_a_start_K33.md). That many handshakes cannot be had on one machine, so the cause stays unconfirmed.
