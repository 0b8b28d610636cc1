# manifest-6: an unfinalized cluster got restore marks that 0.3.0 cannot pass

Found by independent test, manifest-6.

**Symptom.** `restore --resume` failed after a rollback, and an ordinary role's mark failed the backups of a node of 0.3.0.

**Cause.** The command asked only the hosts of one run whether they know the marks of a logical restore, and the server accepted them at any cluster version.

**Fix.** Both need cluster version 5.

**Test.** `UnfinalizedBackupTest.marksNoTableOfALogicalRestore`.

**Cost.** Until finalization, the tables of a logical restore are readable while they load, and all checks of a shared domain apply to their rows, as in 0.3.0.
