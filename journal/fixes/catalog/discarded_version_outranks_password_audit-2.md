# audit-2: a discarded commit revived the old superuser password

Found by an independent tester (a model).

**Symptom.** A leader was cut off and killed with an ordinary commit in its log. The majority then changed the password. After a restart, the former
leader's HTTP port took only the old password, although it reached a peer with the new one.

**Cause.** Nodes compare their passwords by commit version. The replay of the log reported the version of the discarded commit, which the majority had
reused.

**Fix.** The replay reports the version of its last role change, or else of its snapshot. Only a [follower's uncommitted role
change](uncommitted_password_acks-4.md) can still be too high.

**Test.** `StoredRoleTest.reportsNoVersionOfADiscardedCommit`.

**Cost.** None.
