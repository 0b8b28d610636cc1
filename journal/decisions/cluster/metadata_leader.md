# The metadata leader at 200 nodes

## Failover

At 197 one-core nodes, killing the metadata leader stopped writes for 2.4 s, and its successor showed healthy nodes as `down`.
On three nodes the same took 0.2 to 0.8 s. Reading the code gave five causes:

| Cause | Cost | Change |
|---|---|---|
| A closed connection caused no ping, because the peer had been heard within 300 ms. The next probe came with the heartbeat interval. | Up to 1 s | A follower reconnects at once. |
| The election waited for a tick and then for JRaft's timer. | Up to 0.4 s | The disconnect starts it. |
| Only the first follower campaigned early. If its log was shorter, all waited for the timeout. | Up to 1 s | Each takes a turn, 125 ms apart. |
| Each pending request tried all five members every 50 ms, and a read also asked for their terms each time. | By calculation, tens of thousands of requests a second to the four cores that had to hold the election | Members hold requests for up to 400 ms, and then name the leader. |
| A node without a heartbeat in this term counted as `down`. | Wrong for up to 1 s | The status waits for reachable nodes. |

A shorter election timeout was not tried, because busy nodes would depose their leaders. Assuming `up` until the first heartbeat would
have misled a script that waits for a restarted cluster.

One machine cannot show the gain. It has too few gateways for the retries to matter, and its load average was 30 to 140. The figures are the slowest
statement after each kill, with 5 metadata nodes:

| Build | Nodes, load average | Seconds | Kills with a false `down` |
|---|---|---|---|
| Before | 25, about 35 | 0.41, 0.49, 0.32, 0.22 | 2 of 4 |
| Turns | 25, up to 86 | 2.06, 2.19, 0.31, 0.67 | 0 of 4 |
| Turns | 17, about 80 | 0.22, 1.06, 1.28, 0.56, 2.88, 0.53 | 0 of 6 |
| Turns, skipped after a granted pre-vote (chosen) | 13, about 140 | 1.02, 3.46, 0.75, 0.93, 0.42, 0.83 | 0 of 6 |
| Before | 13, 132 falling to 76 | 1.83, 0.71, 0.50, 0.39, 0.31, 0.30 | 2 of 6 |

Two elections of the third row and one of the fourth needed a second term.

## The query of 57 s

It ran when a machine was destroyed. The driver sets a `statement_timeout` of 30 s, so no live node can have answered that late. A connection to a
machine that vanishes gets no reset: the driver waits 35 s for its socket timeout, up to 10 s for each new connection, and then sends the query again.
The exact sum was not reconstructed. As a check, one of 12 local data nodes without clients was paused for 65 s under the mix: no error, and the
slowest of 749 queries took 1.6 s.

## Load

A profile at 197 nodes, 2,000 queries a minute and 100 writes a second showed the leader's machine 47% busy, and about 20% without clients.
At 2 TB it was 56% busy, also before the changes below.
Sending took 20% of the process, encoding 16%, the log's fsync 7% and applying entries 5%. So the number of requests decides.
They were counted on 17 local nodes at 100 commits a second:

| Requests a second | Counted | Projected for 197 nodes and 12,000 queries a minute |
|---|---|---|
| Heartbeats | 52 | 197 |
| Snapshot reads, one per statement | 100 | 300 |
| Commits | 100 | 100 |
| Sent by the leader: appends to four followers, and about 25 others | 397, 350, 384 | 400 |
| The same with one entry per 20 ms (chosen) | 223, 214, 232 | 240 |

In those alternating periods the leader took 27, 21 and 23% of a core without the interval, and 24, 20 and 21% with it. Messages are cheap on loopback.
A commit waits about 9 ms more on average, by calculation; the measured medians were 51 to 78 ms without it and 50 to 142 ms with it, at a load average of 75.

The history check has too few nodes for that interval, so it ran once with the interval forced on 5 nodes: 21 faults, one of each kind, and no violation.

Two smaller changes were not measured alone. The loads in the heartbeat replies are encoded four times a second instead of once per reply.
A read asks three of four followers for their terms, which still tolerates a slow one.

| Not built | Why |
|---|---|
| Append at once to only two followers | The followers also plan queries, and a commit could no longer take the two fastest. |
| Fewer heartbeats | They would delay the detection of dead nodes and the release of their locks. |
| Read from followers, or under a lease | The first needs a second round trip after a recent commit. The second makes answers depend on clocks. |
