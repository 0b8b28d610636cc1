# RandomSubscriptionTest stalled once on an error of the source's decoder

Open. Found by `RandomSubscriptionTest`, with seed 117 on PostgreSQL 15.

**Symptom.** For 60 s, each attempt ended with PostgreSQL's internal error `unexpected duplicate for tablespace 0, relfilenode 16513`. The subscription stayed at its last LSN, and showed that error.

**Cause.** Unknown. The seed has rolled-back `ALTER TABLE` in savepoints before further DDL on the same table.

**Tried.** 80 more runs of the seed's first three rounds passed, as did one of the whole seed. So did 167 replays of its statements on PostgreSQL 15 and 18 alone, beside the creation of temporary slots.
