# RandomSubscriptionTest stalled once on an error of the source's decoder

Found by `RandomSubscriptionTest`, with seed 117 on PostgreSQL 15.

**Symptom.** For 60 s, each attempt ended with PostgreSQL's internal error `unexpected duplicate for tablespace 0, relfilenode 16513`. The subscription stayed at its last LSN, and showed that error.

**Cause and fix.** A bug of PostgreSQL; see [decoder-2](../transfer/source_cannot_decode_transaction_decoder-2.md).

**Tried.** 80 more runs of the seed's first three rounds passed, as did one of the whole seed. So did 167 replays of its statements on PostgreSQL 15 and 18 alone, beside the creation of temporary slots. The likely transaction is in a later round, and needs a pruning of `pg_class` at the right time.
