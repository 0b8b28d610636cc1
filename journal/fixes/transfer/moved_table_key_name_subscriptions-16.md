# subscriptions-16: a table could not take the schema and name of another

Found by independent test, subscriptions-16.

**Symptom.** The subscription failed with `relation "prices_pkey" already exists`.

**Cause.** The other table got a temporary name, but its key did not.

**Fix.** A key whose name is in use in the new schema gets a numbered name first.

**Test.** `SourceChangeTest.followsChange`, "tables with keys exchange their schemas".

**Cost.** None.
