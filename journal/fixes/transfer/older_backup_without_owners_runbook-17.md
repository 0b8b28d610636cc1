# runbook-17: an older backup of an ordinary role has no owners of views

A lead of the independent test runbook.

**Symptom.** A restored view showed the rows that the policies of its former owner hid.

**Cause.** Only a superuser's backup stored owners.

**Fix.** New backups keep the owners of the views that policies bind, and say so in their manifest. From an older one, each view over a table with row security goes to the role `convoy_unknown_owner`,
which has no privileges. So does each materialized view if the backup has such a table, since its functions may read it. They are listed, and the exit status is 3. Reading or refreshing one fails until it has its owner.
All rows are restored. Only a superuser can create that role; for another restoring role those views are left out, as for any missing owner.

Leaving them out in every case would have cost the materialized views and policies above them.

The test also showed that a materialized view over a view with a stored owner failed the whole restore with 42501, because that owner has no privileges yet. The owner now changes after all objects exist.

**Test.** `RestorableBackupTest.showsNoHiddenRowInAViewWhoseOwnerTheBackupLacks`, seen to fail first. It removes the owners from a new backup.

**Cost.** The views that no policy bound need their owner set too, since the backup does not tell them apart.
