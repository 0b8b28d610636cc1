# recovery-10: a node at a new address ended no wait

Found by an independent tester (a model). Two members waited for the third, which ran on another port.

**Cause.** An address changed only by a registration, which needs the leader that the members could not elect.

**Fix.** Greetings and polls carry the sender's advertised address, which replaces a different registered one until the next registration. The transport admits
only the latest process of a node, so a predecessor cannot change it back.

**Test.** `RecoveryTest.endsAWaitFromANewAddress`, `TopologyCacheTest`. **Cost.** None.
