# Plan search: a memo by node identity, with a set of winners per group

All times here come from a 32-core machine that other jobs kept at a load of 50 to 150. Identical plans differed by up to
65% between runs, so only row counts, stream counts and larger differences are evidence.

## Problem

Three forms per subquery level, join orders, and the choice of which rows move all multiply. The search had to cost them
together and stay polynomial in the nesting depth.

## Structure

| Question | Options | Outcome |
|---|---|---|
| How a group is found | Structural interning; node identity | Identity. Plan nodes are records, whose deep `hashCode` is exponential on a DAG of shared forms. A rule builds an ordinary tree over existing nodes, so there is no second node hierarchy. Equal subtrees that were built separately are searched twice. |
| Physical properties | Optimize a group once per required distribution; optimize it once and keep a winner per delivered distribution | The second. A broadcast join needs the placement of its other input, which a request for "any distribution" hides. A winner is dropped if the cheapest one plus an exchange beats it. There is no branch and bound: a runtime filter makes a parent cheaper than its inputs, so their sum is no lower bound. |
| `batched_apply` and `magic_set` | Two logical trees; one tree with a constraint on joins with the domain | One tree. Only groups that contain a domain are planned twice, and a nested subquery resets the constraint, so levels add. |
| Spool or second scan | An alternative of the defining node; a decision per spool | Per spool, with each reader charged an equal share. As an alternative it makes the body depend on its context, which doubles the work per level. |
| Sort order as a property | | Not built. Each ordered operator sorts its own input, and only the root needs an order. |

These were chosen by reasoning; the other options were not built.

## Estimates that were wrong

| Symptom | Cause | Change and its effect |
|---|---|---|
| q07 shuffled 7 million raw rows with skew 3.7 | The distinct (lane, carrier) pairs were estimated as the row count; there are 290,000 | The square root of each further key's count, and Zipf's law for draws from a skewed column: 309,506 estimated. Partial groups: 1,195,626 estimated, 915,365 actual. |
| q03 planned for 50 million late rows at full size | One third for a comparison of two columns; it is 3.6% | Evaluation on a 2,048-row sample: 4.8 million estimated, 5.3 million actual. |
| q13 semi joined 8 million rows with a domain and kept 7.6 million | The fraction of keys was taken for the fraction of rows, but a domain drawn from a skewed column has the frequent keys | The k most frequent of n keys hold log k / log n of the rows. |
| TPC-H q2: 357,014 rows estimated, 1,419 actual | The block was estimated in its written order, which has a cross product | Estimate from a connected order. |
| q14: 75 million rows estimated above a join of 9,420 | A subquery's estimate came from a form that ignores the enclosing domain | The least estimate of all forms. |
| q02 gathered 5.2 million raw rows on one worker, estimated at 1,631 | A union lost its column statistics, and with so few rows the partial aggregate seemed useless | Unions keep statistics. Partial aggregates and limits now precede an exchange unless the input is large and hardly shrinks. |

Still wrong: a HAVING condition is one third (TPC-H q18: 1.5 million estimated, 179 actual), and a filtered dimension whose
key range exceeds the fact table's seems to remove nothing (TPC-DS date joins). The latter gets a runtime filter anyway.

## Weighing total CPU

The first model was the busiest worker plus twice the mean. On 64 one-core machines q06 ran three exchanges between all
nodes, 11,655 streams at about 0.4 ms each, and the cluster saturated at 250 queries a minute. The plans below are for
64 nodes and 5 million shipments a day, from synthetic statistics.

| Model | Plans |
|---|---|
| Weight 8 on the mean, streams at 0.3 ms | No dashboard query has an exchange between all nodes. But q02 went to 7 workers that each sort the whole frequent lane. |
| Also a surcharge on stages over 30 ms | q06 and q07 widened to 25 workers: 3,800 streams for q06. |
| The surcharge from 120 ms | q06 and q07 use 10 workers, about 1,400 streams; q02 uses 25. |
| Twice the surcharge, from 40 ms (chosen; in use on 200 machines) | q06 and q07 use 25 workers; q02 uses all 64. |

The last model exposed an error in row sizes. The estimate of a filtered scan included the columns that only its filter
reads, although no exchange carries them. A form with a domain reads the outer rows through a spool, which omits those
columns, so only `unnest` paid for them. For 100 million outer rows it cost 4,105 ms against 3,967 ms for a form that does
strictly more work. Without those columns the costs are 3,307 and 3,940 ms. The smaller rows also moved q10 from 25 workers
to 10, and the last joins of q14 from 4 workers to one; neither change was timed.

With the weight tied to the fraction of remote traffic, 12 nodes already gathered summaries on one worker. It now grows
with the node count. Relaying a small relation through one worker takes 128 streams instead of 4,096, and made the form
with a domain win again for q05.

Broadcasting q06's 138,000 summaries, so that its outer rows stay in place, was costed and lost: 64 copies and 64 hash
tables cost more than moving 5 million rows of about 6 bytes. It was not measured.

## Choice by outer size

One node, 8 workers, 45 million shipments; the least of up to 9 alternating runs, in ms. The outer side is a range of
shipment ids. The subqueries are a week's average per customer, the invoice total on the shard key, and an `EXISTS` on the
tracking code over five days.

| Subquery | Outer rows | auto | batched_apply | magic_set | unnest | Chosen | auto / best |
|---|---|---|---|---|---|---|---|
| customer | 1 | 13 | 12 | 30 | 94 | batched_apply | 1.05 |
| customer | 100 | 16 | 16 | 39 | 55 | batched_apply | 0.98 |
| customer | 10,000 | 23 | 27 | 34 | 49 | batched_apply | 0.87 |
| customer | 100,000 | 35 | 32 | 26 | 53 | batched_apply | 1.35 |
| customer | 1,000,000 | 54 | 46 | 46 | 60 | batched_apply | 1.19 |
| customer | 5,000,000 | 32 | 39 | 40 | 36 | unnest | 0.91 |
| invoices | 1 | 2 | 2 | 2 | 3 | - | 0.95 |
| invoices | 100 | 3 | 3 | 3 | 3 | unnest | 1.06 |
| invoices | 10,000 | 4 | 4 | 3 | 2 | unnest | 1.52 |
| invoices | 100,000 | 4 | 6 | 6 | 5 | unnest | 0.93 |
| invoices | 1,000,000 | 14 | 31 | 23 | 16 | unnest | 0.87 |
| invoices | 5,000,000 | 83 | 147 | 181 | 92 | unnest | 0.91 |
| tracking | 1 | 5 | 4 | 26 | 26 | batched_apply | 1.17 |
| tracking | 100 | 8 | 7 | 39 | 48 | batched_apply | 1.02 |
| tracking | 10,000 | 22 | 19 | 30 | 31 | batched_apply | 1.20 |
| tracking | 100,000 | 28 | 31 | 44 | 42 | batched_apply | 0.89 |
| tracking | 1,000,000 | 51 | 100 | 76 | 50 | unnest | 1.04 |
| tracking | 5,000,000 | 138 | 411 | 247 | 138 | unnest | 1.00 |

In the worst row, 1.52, `auto` runs the same form as the fastest column. With one outer row on the shard key the constant
propagates and no subquery remains. Two earlier sweeps under a higher load had worst rows of 1.45 and 1.65.

The 1.52 was noise: one form took 4 and 2 ms on an overloaded machine. `bench/sweep_outer_size.py` repeats the sweep with the median of 11
alternating runs, here on a quiet 32-core machine. With the optimizer's costs unchanged, the worst rows of three sweeps were 1.17, 1.26 and 1.28. After the
changes to range joins, skew and costs (commit b5bc052) they were 1.13, 1.26 and 1.18. This is the second of those:

| Subquery | Outer rows | auto | batched_apply | magic_set | unnest | Chosen | auto / best |
|---|---|---|---|---|---|---|---|
| customer | 1 | 12.2 | 11.0 | 21.9 | 49.4 | batched_apply | 1.11 |
| customer | 100 | 17.1 | 17.9 | 36.1 | 48.2 | batched_apply | 0.96 |
| customer | 10,000 | 23.5 | 23.4 | 35.0 | 48.2 | batched_apply | 1.01 |
| customer | 100,000 | 29.2 | 28.3 | 39.6 | 45.0 | batched_apply | 1.03 |
| customer | 1,000,000 | 43.8 | 44.3 | 44.1 | 50.9 | batched_apply | 0.99 |
| customer | 5,000,000 | 60.4 | 69.3 | 69.1 | 61.5 | unnest | 0.98 |
| invoices | 1 | 2.5 | 3.1 | 2.6 | 2.5 | - | 1.00 |
| invoices | 100 | 5.7 | 5.5 | 4.7 | 4.5 | unnest | 1.26 |
| invoices | 10,000 | 4.9 | 5.6 | 5.9 | 4.6 | unnest | 1.07 |
| invoices | 100,000 | 7.7 | 9.2 | 9.1 | 7.0 | unnest | 1.10 |
| invoices | 1,000,000 | 25.5 | 32.5 | 32.1 | 24.0 | unnest | 1.06 |
| invoices | 5,000,000 | 150.7 | 203.2 | 201.2 | 149.9 | unnest | 1.00 |
| tracking | 1 | 5.1 | 4.3 | 34.3 | 33.6 | batched_apply | 1.19 |
| tracking | 100 | 9.2 | 8.3 | 46.8 | 51.7 | batched_apply | 1.10 |
| tracking | 10,000 | 30.9 | 30.8 | 51.4 | 53.6 | batched_apply | 1.00 |
| tracking | 100,000 | 41.7 | 40.9 | 62.4 | 54.3 | batched_apply | 1.02 |
| tracking | 1,000,000 | 75.3 | 138.2 | 110.7 | 77.4 | unnest | 0.97 |
| tracking | 5,000,000 | 158.7 | 507.6 | 308.4 | 164.6 | unnest | 0.96 |

The same changes enlarged the search for six nested `EXISTS` from 1,975 to 4,929 tasks, and its time from 23 to 85 ms (on different machines).
The cause has not been isolated.

## Frequent keys

12 one-core nodes on one machine, 5.6 million rows, with uniform lanes and with 40% and 90% of the rows on one lane. Answers
were checked against DuckDB, except q07. Times are the least of 12 runs, in ms. The ratios are the busiest process's CPU
over the mean, without compiler threads: the median for one query, then the sum over all 12 runs.

| Query | Uniform | 40% | 90% | Ratio, uniform | Ratio, 40% | Ratio, 90% |
|---|---|---|---|---|---|---|
| q01 | 33 | 32 | 29 | 1.57 / 1.65 | 2.08 / 1.57 | 2.08 / 1.41 |
| q02 | 51 | 74 | 62 | 1.41 / 1.34 | 1.37 / 1.22 | 1.44 / 1.13 |
| q06 | 37 | 33 | 32 | 1.80 / 1.68 | 1.54 / 1.35 | 1.55 / 1.43 |
| q07 | 95 | 67 | 28 | 1.94 / 1.14 | 1.94 / 1.22 | 2.11 / 1.37 |
| q12 | 26 | 29 | 25 | 2.02 / 1.38 | 2.18 / 1.66 | 2.09 / 1.78 |
| left join | 47 | 52 | 51 | 1.44 / 1.22 | 1.38 / 1.18 | 1.50 / 1.35 |
| anti join | 49 | 40 | 39 | 1.49 / 2.10 | 1.63 / 1.62 | 1.49 / 1.51 |
| distinct | 51 | 68 | 36 | 1.46 / 1.15 | 1.34 / 1.13 | 1.49 / 1.25 |
| window sum | 16 | 22 | 19 | 2.05 / 1.64 | 1.68 / 1.30 | 1.82 / 1.22 |
| window rank | 36 | 42 | 58 | 1.40 / 1.35 | 1.41 / 1.09 | 1.48 / 1.26 |
| running sum | 42 | 70 | 83 | 1.40 / 1.22 | 1.56 / 1.52 | 2.13 / 2.19 |

The time stays within 1.5 times that of uniform keys, except for ordered windows, whose split adds a second pass. The CPU
ratio misses 1.5 for a single query in about half the cases, and does so with uniform keys too: the cause is the
coordinator and the narrow stages of these short queries, not the frequent key. Before windows were split by their sort
key, the rank had a ratio of 8.1 at 90% and the running sum 9.4, by the engine's own CPU counters; after it, 1.4 and 2.1.

Frequent keys and overruns that the statistics miss are the subject of [replanning](replanning.md).

## Testing plans that small tables never get

On test tables the cheapest plan gathers everything, so differential tests would run no exchange. `convoy.cost_noise_seed`
first added a random cost to each operator. That favors plans with few operators: in 24 seeds an unpartitioned window was
never split. It now also picks each group's expression and each join's placement uniformly.

## Other workloads

TPC-H at scale factor 3, one node with 8 workers against DuckDB 1.5.1 with 8 threads: 22 of 22 answers equal, and 1.9 times
as fast in geometric mean. The subquery queries 2, 4, 17, 20, 21 and 22 are 2.4, 2.7, 1.3, 3.3, 1.9 and 1.7 times as fast.
Only q18 is slower (0.4 to 0.6), in a hash aggregate with 4.5 million groups. TPC-DS at scale factor 0.5, on 3 nodes with 16
shards: 99 of 99 answers equal DuckDB's to five digits, also under random costs. It took 3 to 6 times DuckDB's CPU there,
measured with a cold JIT on the overloaded machine.
