# runbook-17: an older backup of an ordinary role has no owners of views

Open for the backups that 0.3.0 has written, and without a test of those. A lead of the independent test runbook.

**Symptom.** A restored view shows the rows that the policies of its former owner hid.

**Cause.** Only a superuser's backup stored owners.

**Fix.** New backups keep the owners of the views that policies bind. An older one lacks that information. Leaving out each of its views over a table with row security was not tried.
