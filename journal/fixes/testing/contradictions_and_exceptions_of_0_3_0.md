# The manual of 0.3.0 contradicted itself, and made exceptions to the brief

Found by an independent test, which listed the promises. The ids are those of that list; [an earlier list](promise_contradictions.md) has other ones.

## Contradictions

| Id | Subject | Outcome |
|---|---|---|
| Z1 | `row_security` was listed as ignored | It is obeyed. The list was wrong. |
| Z2 | The default collation of a dump | A named one is checked. [A plain dump names none](../transfer/default_collation_of_a_dump_N15.md), which stays a known issue. |
| Z3 | The README lacked losses and wrong answers | It lists them. |
| Z4 | A metadata commit was lost with a warning | [The system was fixed](../recovery/damaged_commit_after_power_loss_N4.md). |
| Z5 | Differences from PostgreSQL outside the two linked lists | `sql.md` links the other lists, and names the SQLSTATE of a deadlock. Released programs retry on that 40001. |
| Z6 | Queries take no lock, but `nextval` does | A sequence is no table. The page names the case. |
| Z7 | `CREATE INDEX` failed a `TRUNCATE` | The system was fixed, with N36. |
| Z8 | A commit waits 1.5 s at a resharding, and 3.08 s were measured | Open, as N35. |
| Z9 | An option for a foreign partition | There is none. The changelog was wrong. |
| Z10 | What `restore` leaves out | Open, as N41. The README's known issues name the checks and policies. |
| Z11 | Secrets in a file backup | The promise is about the product's own backups. The procedure for copies of directories now says what they contain. |
| Z12 | A write skips a domain check that calls an invalid function | Only while `check_function_bodies` is off, and with a notice. A restore needs it to load rows before the tables that such a function reads. |
| Z13 | Errors of unread rows | Open, and in `known-issues.md`: `FETCH`, and results of over 16,777,216 rows. Both are explicit errors. |
| Z14 | Pipelined upserts beside a unique key | They run one by one. The page on clients now says so. |
| Z15 | A link to the wrong list of known issues | Corrected. |

## Exceptions

| Id | Subject | Outcome |
|---|---|---|
| E1 | A key that is visible twice | [Fixed](../optimizer/key_visible_twice_N9.md) |
| E2 | `INHERITS` in a subscription | Refused: [N10](../transfer/inherits_parent_N10.md) |
| E3 | A partition between two catalog reads | Fixed: [N12](../transfer/partition_attached_and_detached_N12.md) |
| E4 | Restored disks | Open: [N1](../recovery/all_nodes_restored_N1.md) and [N2](../recovery/confirmed_rolled_back_volume_N2.md) |
| E5, E6 | | Z4 and Z2 |
| E7 | Partial transactions after `accept-data-loss` | No bug. The command follows the loss of a majority's disks, which is beyond the promise, and the rows no longer exist anywhere. |
| E8 | "Acknowledged" and "started" by the commit log | Cannot be changed. Two executions that differ only in the delay of a write's reply look the same to every node. In one the reply precedes the query, so the write must be visible in both. |
| E9 | A first row of text | [Fixed](../transfer/first_row_of_text_E9.md) |
| E10 | A corrupt pack in a new backup | [Fixed](../transfer/reused_corrupt_pack_N8.md) |
| E11 | Resident temporary tables are not replicated | No bug. As in PostgreSQL, their rows end with the session, and the session ends with its node. |
| E12 | Hash collisions | No bug in practice. The cache's digest has 128 bits. The row hashes are used only to resume a stream after the error of an unread row, where at most 2^24 rows give a chance of about 2^-17 that any two collide, and 2^-25 for a million rows. Storing the rows instead would end most such results with that error. |
| E13 | Floating-point sums and unordered aggregates vary | No bug. SQL defines no order, and PostgreSQL's parallel plans vary likewise. |
| E14 | Write skew; foreign keys are not checked | No bug. PostgreSQL allows write skew at both levels. A foreign key is accepted only as `NOT ENFORCED`, and `import` lists each that it does not enforce. |
| E15 | What the counters omit | No bug. The promise is about the rows of a query. The attempts are bounded and counted; replication is exported separately. The requests of sequences are now counted. |
| E16 | Frequent keys and long ranges | Open: [K57](../execution/single_worker_K57.md), [K56](../execution/range_joins_on_oversized_keys_K56.md) and [K41](../optimizer/all_pairs_of_a_key_K41.md). They are slow or fail explicitly. |
| E17 | Dashboard p99 under the live load | A missed target of speed. [At full size](../../decisions/benchmark/where_the_time_goes.md), one run had 1.9 s. |

Only documents changed here, so there is no test but `DocumentLinkTest`, and no cost.
