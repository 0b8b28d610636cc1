# A stream that was paused before its attempt started was never resumed

Found in the code by an independent tester (a model). It was shown with a unit test, not with processes.

**Symptom.** The receiver's attempt neither failed nor resumed its sender, so the query would wait without end.

**Cause.** A node pauses a stream whose frames overtake their request. If the sender was marked unreachable before the request arrived, the transport dropped the resume message.
No attempt existed when the disconnect was reported, and the sender could be reachable again before the first check of the peers, after 3 s.

**Fix.** The attempt fails with 08006 if a paused sender is unreachable at its start, and the query is retried.

**Test.** `AttemptRegistryTest.attemptFailsIfItCannotResumeAnEarlySender`.

**Cost.** None.
