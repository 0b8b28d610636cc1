# K49: other local users can read a data directory

Found by an independent tester (a model).

**Symptom.** `recent-queries`, which holds query texts, and all other files had mode 0644 under the usual umask.

**Cause.** Nothing set a mode.

**Fix.** A node sets its data directory to 0700 at each start, which also covers existing directories. If the directory belongs to another user, it
cannot, and logs that.

**Test.** `SecurityTest.hidesTheDataDirectoryFromOtherUsers`.

**Cost.** A tool that copies a data directory must run as its owner or as root.
