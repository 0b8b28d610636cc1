# stress-7: The input of large jsonb arrays filled the heap

Found by independent test, stress-7.

**Symptom.** Five inserts of arrays of 10 MB passed their timeout of 5 s by 20 s, and the node lost its lease.

**Cause.** The parser kept two objects for each element, and never polled for cancellation. Its memory check did nothing on the thread of a session, which had no budget.

**Fix.** `JsonbBuilder` encodes the document in one buffer, holds a reservation for it, and polls. `SessionScheduler` gives each computation of a session a `ValueMemory` in the node's pool, and the limit of constant folding now lies within that. `jsonb_pretty` polls, and checks for all copies of its buffer.

**Test.** `JsonbLimitTest`.

**Cost.** A large value can get 53200 while it is bound, if the pool is full. Speed not measured.
