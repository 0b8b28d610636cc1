# core-2: a query hung after a connection reset between two workers

Found by an independent tester (a model). A reset lost worker A's only frame for B before B had its request. The query got neither an answer nor an error.

**Cause.** A's stream had ended and B had no attempt, so neither reacted to the reset. B's inquiry asked only whether A's whole attempt had ended, and that waited
for a broadcast which depended on B.

**Fix.** The reply to an inquiry also lists the streams whose last frame has been written. It follows them on the same connection, so a stream that is still open at
the receiver has lost its frame, and the attempt fails and is repeated. Failing the sender on every later reset would be simpler, but would also fail a long query
when a node dies that has finished its part.

**Test.** `AttemptRegistryTest.attemptFailsIfTheLastFrameOfRunningSenderIsLost`. **Cost.** One small reply per peer and check, for slow attempts only.
