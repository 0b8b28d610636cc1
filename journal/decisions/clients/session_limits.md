# What a session may hold, and how it ends

Figures are from 3 nodes with `--memory 2g --cores 1` and 3 million shipments, beside one dashboard client, on a machine with a
load average of 30 to 65. Each case ran once. Figures for 319dbab are from an earlier run of the same cases.

## Paused results

A client that stops reading leaves full stream windows on its coordinator.

| Design | Open cursors on `SELECT *` | Live heap | Dashboard queries |
|---|---|---|---|
| 319dbab: nothing reserved | 53 | The node exits | |
| Buffers reserved in the node's budget | 88, then 53200 | 1,423 MB | 32 of 50 failed with 53200 |
| Also at most 24 paused results, 18 of a role | 18, then 53200 | 613 MB | 0 of 46 failed; slowest 0.5 s |
| Chosen: at most 16, and 12 of a role | 12, then 53200 | 506 MB | 0 of 39 failed; median 0.04 s as without cursors, slowest 0.8 s |

The guess that reservation alone would do was wrong: it protects the node, and hands the failure to the next query. A second wrong
guess was 16 MB a cursor, taken from the second row, where windows had shrunk. With memory to spare one holds 31 to 39 MB, so the limit
is now a third of the heap at 32 MB each: 16 here, and 12 of a role. Only paused results count, so that many active exports are not refused.
Spilling a paused result to disk would lift the limit, but would run an abandoned `SELECT *` of a whole table to its end. It was not built.

## A client that does not read, or has gone

The session's thread is blocked in `write`, where no cancellation reaches it. Closing the socket would free it, but the client
would never learn the reason. Instead the thread lends its session to a watcher during each write. The watcher rolls back and
frees the query; if the client reads again, it gets the buffered rows and 57014, and keeps its connection. With 80 such clients,
reserved memory went from 380 MB to 0 at the timeout.

The earlier watcher looked only at the next message, so a pipelined message hid the end of the input. It also kept the input for
200 ms at a time, which by reading delays the reply to Sync after a long query. It now reads ahead for 1 ms, four times a second.

## Prepared statements and the query log

| Case | 319dbab | Now |
|---|---|---|
| Prepared statements with 1,000-value lists | 8,123 held 568 MB | 53200 at 771, with 47 MB live and 76 MB reserved |
| Statements with an array of 100,000 ids | 3.6 MB each stayed in the log | Live heap 56 MB before and 57 MB after 100 |

Weighing a retained plan by its SQL was rejected, because folding makes large constants from short text. The log keeps the
plan as truncated text. Formatting a plan of 15 lines took a median of 0.43 ms in a node's first 600 statements.

## The slowest statements

Sending each slow statement to a collector needs a threshold and a node that may be down. Each node keeps its own 50 slowest of
every five minutes, and a reader asks all nodes: first for durations, then for the records that make the cut. One round would
move up to 500 records of 8 kB from each of 192 nodes. Time spent waiting for the client does not count, or idle cursors would fill the list.

## Shutdown

A session is ended only between commands, so a client has the outcome of everything that it sent. With 4 writers and 4 readers on
a node, all 8 got 57P01 within 0.06 s of SIGTERM; all 243 acknowledged inserts were stored, and no failed one.
