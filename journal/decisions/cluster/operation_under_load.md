# Operating a cluster under the dashboard load

**Method.** Three nodes with `--cores 3 --memory 3g --warm-up-rounds 0` on a shared 32-core machine with a load average of 60 to 130; 4.5 million shipments with indexes; 2,000
queries a minute and 100 writes a second, cache on. Clients were psycopg, psql, the commands, and Chromium. Each figure is from one run.

| Action | Result |
|---|---|
| Add, rename or drop a column of `shipments` | 9 to 68 ms |
| Update a million rows, three times | 3.4 to 6.4 s. All 123 single-row updates of the same rows committed, the slowest in 5.2 s. |
| `convoy.slow_queries`; the status page; a statement's page | 151; 64; 112 ms |
| The page with two nodes paused | 1.1 s, then 0.5 s |
| 400 users with a temporary table each | Median 91 ms per table. All 1,200 forbidden statements got `42501`. |
| Backup; resumption after `kill -9`; restore of one small table | 6.5; 5.6; 1.8 s |
| Binary `COPY` of 100,000 rows, out and in | 0.5 s |
| The benchmark during all but the pause | No error; dashboard p99 548 ms, write p99 1.5 s |
| SIGTERM, six times | Exit after 1.6 to 2.6 s; the running query and the open transaction finished |

Two samples of 142 answers and the audit of 41,719 inserts found nothing wrong.

## Faults found

- **The cache's check read the wrong deleted rows** under a filter such as `delivered_at > promised_at`. Only the node logs showed it, as 1,109
  exceptions. Wrong rows in a digest can also keep a stale result, although ten attempts produced none. After the fix the logs had no error.
- Statements that pile up during an outage pushed the nodes off the page. It now lists the oldest ten.
- ADBC 0.11 reads `pg_attribute` without `ORDER BY`, and got columns in type order. It also drops an error that arrives between
  `CopyOutResponse` and the first row. The imitation of its statements had shown neither.

## Open: rolling restarts without warm-up

With 12 s between nodes, dashboard p99 was 3.7 s and no query failed. After the third handover, the new metadata leader lost its majority once, and inserts waited 3 s.
With 35 s between nodes, but at the highest load average and followed by the pause, the cluster was overloaded: 53 of 5,118 queries failed, and p99 of the answered dashboard queries was 21 s.
Cold JVMs on a saturated machine are the likely cause. A run with the warm-up on idle machines is missing.
