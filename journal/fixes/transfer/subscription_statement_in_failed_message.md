# A message that failed had dropped a subscription

Found by independent test, as a lead without an id.

**Symptom.** `DROP SUBSCRIPTION s; SELECT 1/0` failed, but the subscription was gone.

**Cause.** The statement commits in a session of its own. It was refused after an earlier write of the message, but not before a later statement.

**Fix.** A simple query with a statement after it raises 25001 before anything runs, as PostgreSQL does for `DROP SUBSCRIPTION`.

**Test.** `SourceChangeTest.keepsSubscriptionIfMessageFails`.

**Cost.** Such scripts must send two messages.
