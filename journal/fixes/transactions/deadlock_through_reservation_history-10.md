# A deadlock through a row reservation was not detected

Bug history-10, found by an independent tester (a model).

**Symptom.** A large `UPDATE` with reserved rows waited for A, A for B, and B for the reservation. All three stood for 60 s.

**Cause.** A wait for a reservation sent no deadlock probe. Only transactions with locks in the same table were exempt from that wait.

**Fix.** The reservation's node names its transactions, and the waiter probes them. If its probe returns, it ignores the reservation, which is
advisory, so nobody fails. Such a probe passes to transactions of any age, and ordinary probes do not pass through the wait. Exempting every
transaction that holds a lock would have been simpler, but then any writer that first touches another table could starve the large statement.

**Test.** `WriteWaitTest.ignoresReservationThatClosesCycle`.

**Cost.** One message for each check of a reservation.
