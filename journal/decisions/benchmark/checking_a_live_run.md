# Checking the answers of a live run

## Problem

A checked live run of 70 s on `local` did not end within 280 s, against 130 s unchecked, and printed nothing meanwhile.

Before each answer, the reference deleted the keys that had changed since the previous one, and appended their new rows. Each step scanned the ids of both tables, which took longer than the query itself.
The appended rows mixed all days, so every query read them all. The time grew with the answers times the sum of the loaded and the changed rows.

## Options

The logs are synthetic, with 192 sampled answers, and checked by `verify --offline` on four cores of a busy machine. Single runs.

| Design | A tenth of 30 minutes at 60,000 rows a second: 100,000 shipments a day, 10.8 million changes | Five minutes on `local`: 18 million changes |
|---|---|---|
| Delete and append | 93 s; 240 ms to move to an answer's snapshot | Not run |
| **Row versions, sorted by id, behind a view** | 53 s; 4 ms. With 1.8 GB in place of 6 GB, 64 s | 198 s: base data 43, changes 41, sorting 27, answers 80 |

The checksums need the changes and their sorting once more. The sample is as large as before.
