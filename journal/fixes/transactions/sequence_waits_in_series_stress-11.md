# stress-11: Statements waited for each other's timeouts on one sequence

Found by independent test, stress-11.

**Symptom.** Without a metadata leader, eight `COPY` statements into a `bigserial` column ran for over 110 s under a timeout of 8 s.

**Cause.** `SequenceCache` awaited the metadata group inside a monitor, without a cancellation check. Each blocked thread then started its own 10 s.

**Fix.** The wait for the lock and the waits for the group poll for cancellation, in `setval` too. A caller that has waited behind a request which found no leader gets that 57P03. The check is a parameter, because the scoped one may yield the CPU permit while the session's monitor is held.

**Test.** `SequenceOutageTest`.

**Cost.** Not measured.
