# The shutdown of a peer was reported as that of the caller's node

Bug network-3, found by an independent tester (a model).

**Symptom.** If the metadata leader got SIGTERM, `CREATE INDEX` on a healthy node returned before the index was ready, with the warning 57P01.

**Cause.** A request handler that calls other nodes fails with 57P01 once its own node stops or is fenced. The transport passed that state to
the caller, and `LeaderClient` retries only 57P03 and 08006.

**Fix.** The transport turns a peer's 57P01 into 08006, for all endpoints, so every caller treats a stopping peer like a killed one.
Retrying 57P01 in `LeaderClient` would have made a fenced process retry its own calls. The refusal to register a removed node keeps its
57P01, because it is a reply and not a failure.

**Test.** `TransportTest.reportsTheShutdownOfAPeerAsAConnectionFailure`.

**Cost.** None.
