# K46: the superuser's old password works on the HTTP port of a node that is not up

Found by an independent tester (a model).

**Symptom.** After `ALTER ROLE convoy PASSWORD`, a node without a majority accepted only the password in `credentials/`, also for `abandon-node`.

**Cause.** Roles cannot be read without the metadata group, and the commands that recover it need a password.

**Fix.** Each node with credentials copies the superuser's verifier to its data directory within a second of a change. Without the metadata group, a
node asks all reachable nodes and uses the newest copy, so one that was down during the change refuses the old password too.

A node that reached no node with the change still accepted the old password: see [N18](old_password_on_isolated_node_N18.md).

**Test.** `SecurityTest.acceptsOnlyTheChangedPasswordWithoutTheMetadataGroup`.

**Cost.** With credentials, one metadata read per node and second. Without the metadata group, a request waits up to 1 s for silent nodes.
