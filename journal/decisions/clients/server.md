# The server: connections, statements and catalogs

Figures are from a 32-core machine that other builds and benchmarks loaded heavily (load average 60 to 130), with 3 nodes of
4 cores. They compare options; they are not benchmark results.

## A blocking socket and a virtual thread per connection

The executor is pull-based, so a session that blocks in `readBatch` and in `write` gets backpressure from TCP, and a suspended
portal is an iterator that nobody calls. Netty would have needed a hand-off per batch and a state machine for `COPY`; it was not
built. The cost of blocking: nobody reads the socket during a query, so a client that has gone is not noticed. A watcher
does that for long commands: see [session_limits.md](session_limits.md).

Measured: `SELECT 1` 0.28 ms, including its snapshot; a primary-key lookup in 4.5 million rows 0.9 ms, planned anew each time.
That met the 2 ms target, so the plans of such short statements are not cached. `-M prepared` gained nothing (0.92 against 0.89 ms), which
says that parsing is not the cost.

## Looking at the next message

A write conflict may surface only at commit, and in the extended protocol the commit comes at Sync, after `CommandComplete`
has been queued. Execute therefore looks at the type of the next message:

- Sync: the statement commits by itself, and can be retried as a whole.
- Bind or Parse: an `INSERT ... VALUES` is only buffered, so a batch is replicated once.
- Anything else: the writes are flushed before the reply.

Flushing on the Flush message instead was rejected: an error sent after the last `CommandComplete` has no command to belong to,
and a pipelining client might not raise it.

Single-row commits: 6 ms with one client, 5,300 a second with 64 and 6,500 with 128. The target of 10,000 is missed. The profile
is flat: 36% of the gateway's samples are in sessions and 38% in Raft's apply threads, no method has more than 3%, and the
nodes are mostly waiting. pgbench's built-in script at scale 1, where every transaction updates one row, reaches 30 to 50
transactions a second: each of its four writes waits for a replicated prepare.

## Results

One thread formatted 13-column rows at 1.0 to 1.5 million a second and 4-column rows at 2.0 to 3.4 million. Over half of the
samples were digit formatting. Encoding up to four batches at once took `COPY TO` of 4.5 million wide rows from 2.9-3.3 s
to 2.1-2.5 s, although the load on the machine had doubled. A client that only reads the socket now gets 2.4 to 2.6 million wide rows a second
(450 MB/s) and 7.6 to 9.2 million narrow ones. Through pgjdbc the rates did not change, so the driver is the limit there.

## Catalogs

Eight tables of `pg_catalog` are computed in Java. All other views and all catalog functions are SQL text that the binder
expands, so `format_type(...)` in a select list is a correlated subquery like any other. psql's `\d+` worked at the first
attempt. What clients needed beyond the plan: `pg_cursors` (psycopg), a row for the type `name` and `_pg_expandarray` (pgjdbc),
and a `json_build_object` that resolves (SQLAlchemy). That one raises `0A000` if a row reaches it; returning NULL would have
been a silent wrong answer. OIDs are hashes of names, because positions would shift between the queries of one `\d`.

## Out of memory

`-XX:+ExitOnOutOfMemoryError` was the first choice, but it lets one oversized allocation of one statement end a node. Now a
session turns the error into `53200`, and the node halts only if a thread dies of it.

## Import

`import` parses CSV on the client and rewrites it, instead of passing the bytes to `COPY`. Passing them is faster, but `COPY`
follows PostgreSQL: it reads `01/02/2026` as January and a row of bare separators as NULLs. Of 73 generated variants of one
file, the first version misread one silently (a space after each comma stayed in the text); such a separator is now detected
from the header.
