# Batches that share frequent keys

## Problem

A transaction of 500 rows has about four of the 1,000 frequent keys. With 64 open, each conflicts with 0.9 others, so chains of waits form and a backlog sustains itself.
On three idle nodes of 8 cores, batches reached 31,000 to 37,000 rows a second, with a third to half of the cores idle. On overloaded cores, a statement ran about six times for each commit.

## Decisions

| Change | Reason |
|---|---|
| `RetainedWrites`: a retry keeps the prepares that other shards accepted, if it encodes the same bytes | Their rows cannot conflict again. The statement still reads one snapshot, and the comparison makes it correct for any plan. |
| The leader answers a blocked prepare's retry from its applied state, and holds it until the holder ends | Each poll was a log entry with the whole payload, and came up to 50 ms late. |
| A wait for the rows of a waiting statement is soft | A statement locks on all shards at once, so batches with one key order deadlocked. `Blocked` now names the holder's statement, and the youngest such statement of a cycle restarts. |
| `WriteAdmission`: a session whose batches have conflicted recently starts no transaction while over 30% of its node's such transactions are blocked | Bounds the chains. It waits at most 2 s, and other sessions never do. |
| Lock waits do not count toward the 10 s of retries | PostgreSQL would wait. |
| A transaction waits for a reservation also after earlier writes (K58) | That wait was already soft, so the exemption only let writers starve a large `UPDATE`. |

## Measurements

Indicative only: form `batch`, 32 connections, three nodes on five overloaded cores, 250,000 shipments a day, three consecutive windows of about 10 s.

| Build | Statement retries for each commit | Failed transactions | Commits a second |
|---|---|---|---|
| Retained prepares (9bad5da1) | 1.9; 1.8; 2.0 | 14 | 12; 13; 7 (profiled) |
| Also soft waits (72e06383) | 2.0; 1.7; 1.5 | 2 | 8; 10; 12 |
| Also admission, and waits on the leader (baaaa602) | 1.6; 1.2; 0.9 | 1 | 8; 12; 13 |

These runs were limited by CPU, and show no gain in throughput. With 50,000 shipments a day, retained prepares alone lowered the retries from 10.3 to 5.2 and 5.8.

## What failed

- Retrying a deadlock a few times for each holder (9bad5da1). It delayed real deadlocks, and could still fail the wrong member of a false one.
- Running a set as single statements after a deadlock. It held its locks for seconds.
- Pacing commits and snapshots on the gateway gained nothing measurable.
- A test with 50,000 shipments a day has several times the real conflict rate, from ordinary keys.

## Next

A retry repeats the lookups of all shards. It could reuse those of the retained ones.
