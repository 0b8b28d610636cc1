# N18: an isolated node accepted a replaced superuser password

Known before as N18, the rest of K46.

**Symptom.** A node that was down during `ALTER ROLE convoy PASSWORD`, and then reached no peer, accepted the old password on its HTTP port, also for `abandon-node`.

**Cause.** It used the newest copy among the nodes that answered, however few those were.

**Fix.** The statement returns only after a majority of the metadata members has saved the copy, and else raises 08007. A node that is not `up` uses a copy only if it has heard from a member of every majority.
Otherwise only the recovery password applies, also on a node with an empty directory.

An isolated node has the same inputs whether or not the password was changed, so it cannot accept just the current one. Refusing the change while any node is down was rejected: a leaked password would stay valid everywhere.

**Test.** `SecurityTest.refusesAReplacedPasswordOnAnIsolatedNode`. The earlier form gave the old copy to one of two metadata members, which both must now save a change. It now gives it to a node outside that group.

**Cost.** With most metadata members unreachable, the recovery commands and `/metrics` need the recovery password. `ALTER ROLE` writes the file on every node.
