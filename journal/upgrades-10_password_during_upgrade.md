# During an upgrade, the HTTP port took a replaced password

Bug upgrades-10, found by an independent tester (a model).

**Symptom.** In a cluster that was upgraded beside a dead member, `confirm-disks` refused the superuser's current password, and the port took
the original one. The upgrade notes said the opposite.

**Cause.** A waiting node checks its saved copy of the password, or else the credentials directory. Released builds save no copy, and this
one writes it only while it is `up`.

**Fix.** Upgrade step 2 now puts the current password into the credentials directory first. The server is unchanged: an operator who skips
that step gets the behavior of the released builds until the cluster has been `up` once.

**Check.** The tester's scenario with the new step, on processes of 1ab9eb4e and of this build: the replaced password gets 401, the current
one gets 200, and `confirm-disks` succeeds. There is no automated test, because it needs a released build.

**Cost.** One manual step for clusters whose password was changed.
