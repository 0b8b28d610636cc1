# A role's own setting becomes its limit when an old backup is restored

Found by an independent tester (a model).

**Symptom.** On 1ab9eb4e a role set its own `statement_timeout` to 0, below a limit of one minute for all roles. After a restore of that build's
backup, it had no limit.

**Cause.** That build wrote a role's own settings and a superuser's alike. It restores them in the same way.

**Fix.** None is possible: the backup lacks the information, and treating every setting as the role's own would lift real limits. The changelog has an
upgrade step. New backups keep the two apart.

**Test.** None, because the two cases have identical manifests.

**Cost.** None.
