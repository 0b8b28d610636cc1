# Overload and interference

## Admission

Each coordinator started 16 queries and queued 1,000. Past saturation on one machine, latency reached 13 to 17 s, and writes by
key waited in the same queue. On 192 nodes the limit never applied, since a coordinator sees one query a second.

| Option | Assessment |
|---|---|
| Refuse in proportion to the queue delay in heartbeats | The signal is one or two seconds old, so the loop is stable only if it tolerates seconds of delay. Not built |
| Workers refuse | The other 63 workers have already started. Not built |
| One queue for the cluster, with slots that follow the throughput (chosen) | Stable at any excess, for one more round trip |

Queries are refused on arrival and not after a timeout, so a burst that has been accepted always completes. On a quiet machine
(b7268b0, three runs) at 24,000 queries a minute without the cache, 7,125 to 8,502 a minute were answered with a p99 of 1.8 to
2.1 s, and the p99 of writes was 131 to 187 ms.

## Beside three q11

The rise of the dashboard p99 fell from 1.6 to 2.5-fold to 1.4 to 1.5-fold (b7268b0) with no change to the scheduler. In between,
q11 had become several times cheaper; the gain was not isolated.

## Beside an UPDATE of a million invoices

The dashboard p99 rose 2.8 to 5.5-fold, and the p99 of writes to a second. The search for duplicate primary keys took 19% of a
node's samples, all on the shards' apply threads, which reads and writes wait for. An `UPDATE` that assigns no key column now
skips it, because the delete of the old row locks the key. The first version of that lost the flag for new keys when a buffer
was full, and could store a duplicate (fixed in 1af7f32).

The rise was then 2.1 to 2.2-fold. The collector's log showed about 240 humongous regions and repeated concurrent cycles, from
buffers of 65,536 rows; with 16,384 rows there are about 30. Also, a repeated `UPDATE` left fully deleted segments faster than
one job a second dropped them, so one job now drops 64. These two changes were measured only together, and with other
speed-ups (ec72a07): the p99 beside the `UPDATE` fell from 244 to 283 ms to 155 to 217 ms. The p99 without it fell too, so the rise
is 1.7, 2.3 and 1.9-fold. The gateway still allocated about 800 MB per statement on the busy machine, where young collections took
14 to 45 ms; those pauses are the likely remainder.
