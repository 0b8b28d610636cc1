# During an upgrade, the HTTP port took a replaced password

Bug upgrades-10, found by an independent tester (a model).

**Symptom.** In a cluster that was upgraded beside a dead member, `confirm-disks` refused the superuser's current password, and the port took
the original one.

**Cause.** A waiting node checks its saved copy of the password, or else the credentials directory. Released builds save no copy, and this
one writes it only while it is `up`.

**Fix.** A node without a copy replays its own metadata replica before it starts, and takes the password from that. The highest commit version among the reachable nodes wins, as before.
A node that has joined a cluster, has neither a copy nor a replica, and reaches no metadata member answers 503 to every password.
At first there was only a manual upgrade step, which left the hole open for operators who skipped it.

The replay includes the uncommitted end of the log, because no replica knows its commit index before an election. So an `ALTER ROLE` whose outcome is unknown counts until the node is `up`, [except on the leader that proposed it](uncommitted_password_acks-4.md).

**Test.** `SecurityTest.refusesTheReplacedPasswordAfterAnUpgrade`; `FirstReleaseDirectoryTest.readsThePropertiesOfAClosedReplica` for the files of both releases.

**Cost.** A node with credentials replays the metadata log twice at each start; see [nonces-2](password_changed_before_stop_nonces-2.md).
