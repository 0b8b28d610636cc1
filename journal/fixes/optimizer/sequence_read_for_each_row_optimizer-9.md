# optimizer-9: a correlated subquery read a sequence once for each outer row

Found by independent test, optimizer-9.

**Symptom.** 1,999 rows made about 6,200 requests.

**Cause.** The position of a sequence is a volatile call, and each call asked the metadata group.

**Fix.** A statement keeps the position that it has read, until it calls `nextval` or `setval`.

**Test.** `SequenceRoundTripTest`.

**Cost.** Within a statement, the position no longer follows other sessions. `round_trip_count` still omits the one request.
