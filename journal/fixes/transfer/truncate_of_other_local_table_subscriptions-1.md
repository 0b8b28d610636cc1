# subscriptions-1: the subscriber truncated another local table after a client's rename

Found by independent test, subscriptions-1.

**Symptom.** A client gave the subscribed table's name to its own table while the source truncated. The client's table lost its rows.

**Cause.** `TableDefinitions` turned the relation id into a name before it held a lock. The statement waited for the client, and then resolved that name again.

**Fix.** Each `TRUNCATE`, `ALTER TABLE` and `ALTER TYPE` of the subscriber first locks the object by id, and reads its name afterwards.

**Test.** `SourceChangeTest.truncatesTableThatClientRenames`.

**Cost.** One lock request for each altered table. Not measured.
