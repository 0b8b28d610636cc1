# K52, K53: writes did not resume within 3 s

Seen by the history check: 3,181 ms with seed 20396 (K52), and up to 8.6 s on starved machines (K53). The promise then got an exception for those, without a trace.

**Trace.** That seed ran with 14 kills on five nodes with TLS, confined to 4 cores of a machine with a load average above 100. A scratch build logged the attempts of each slow request to a leader.
There were 13 gaps of 2.2 to 5.3 s:

| Gaps | Cause |
|---|---|
| 3, of 3.8 to 5.1 s | **Split votes.** One shard had no leader for 3.2 to 4.1 s, and skipped one or two terms. |
| 9 | The check's own: no insert was pending in the middle of the gap. It counts only inserts, and all ten writers were in other statements, most of them on contended rows. |
| 1 | An insert was pending, but no request to a leader took 0.7 s. Not traced further. |

The followers campaign 125 ms apart. Once a round trip takes longer, their pre-votes cross, each grants the other's, and both become candidates. The retries wait longer each time, and can cross again.

**Fix.** A replica that grants a pre-vote to a lower id discards the pre-votes that it has collected. It does so once per term, because a peer that can send but not receive would otherwise prevent every election.

| Run of 14 kills | Elections that skipped a term | The check's longest gap | Longest gap of five clients that only insert |
|---|---|---|---|
| Before | 16 of 89 | 5.3 s | Not measured |
| After | 2 of 72 | 6.1 s, without a pending insert | Under 2 s |
| Before, with 1.7 times the commits of the previous row | 3 of 84 | 3.7 s, without a pending insert | Under 2 s |

The machine's load varied, so these runs do not measure the fix's gain. In the gap of K52 both shards had leaders within 0.7 s, which fits the second cause and not the first; its logs are gone.

On an otherwise idle machine, e2f88df0 passed 21 faults with that seed, and its longest gap was 2.3 s.

At 63f97bd9, four concurrent checks of 75 faults (seeds 31001 to 31006) ran at a load average of up to 189 on 32 cores. Their only violations were two gaps, of 3.1 and 4.3 s, in two clusters
within 15 s of each other. They were not traced.

The exception had hidden the split votes. It stays, because starvation also makes a leader step down when its only follower answers late; one of the three gaps began so.

**Test.** `CrossedPreVotesTest`.

**Cost.** If the lower id then fails to start its election, the other loses one round of pre-votes.
