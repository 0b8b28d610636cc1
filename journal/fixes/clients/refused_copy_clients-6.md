# clients-6: after a refused `COPY`, each query gets the previous result

Found by an independent tester (a model).

**Symptom.** A `COPY` in the extended protocol that was refused for memory got two ReadyForQuery messages, where libpq expects one.

**Cause.** The Sync that libpq sends with Execute was dropped only by a read of the data.

**Fix.** Before the error of a `COPY` that has read no data is sent, pending Sync and Flush messages are dropped. A client that syncs in response to
the error is unaffected.

The first attempt waited for the first data message before it reserved memory. That worked, but moved the refusal to a later moment than documented.

**Test.** `MessageReaderTest`, and the tester's reproduction with libpq.

**Cost.** The error of such a `COPY` comes up to 200 ms later.
