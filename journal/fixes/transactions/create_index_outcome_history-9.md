# history-9: `CREATE INDEX` fails, and the index is stored

Found by an independent tester (a model).

**Symptom.** The metadata group lost its majority during the build. The statement got 57P03, and the index was ready after the restart.

**Cause.** The statement commits first and then waits for the build. Every error of that wait went to the client.

**Fix.** An error is reported only if the index is known to be gone. Otherwise the statement succeeds with a warning that the build continues. That
also covers SIGTERM, and a cancellation that cannot drop the index.

**Test.** `IndexBuildWaiterTest`.

**Cost.** Without a majority, the reply takes one more metadata timeout.
