# repairs-2: a role's own setting lifted its limit when an old backup was restored

Found by an independent tester (a model).

**Symptom.** On 1ab9eb4e a role set its own `statement_timeout` to 0, before a limit of one minute for all roles. After a restore of that build's
backup, it had no limit.

**Cause.** That build wrote a role's own settings and a superuser's alike, and `restore` ran both as the superuser.

**Fix.** `RoleSettingsUpgrade` separates them. The own settings come first, and both lists are sorted, so a name that does not ascend marks the boundary exactly.
Without such a name the two cases have identical manifests, and the role gets the reading that allows it less:

| Value | Restored as |
|---|---|
| Beyond the limit for all roles | Its own, so the limit applies. `restore` prints the statement that exempts the role after `left out:`, and exits with 3. |
| 0, without a limit for all roles | Its own, so a later limit applies |
| Any other | Assigned, because it may be a real limit |

Treating every setting as the role's own would lift real limits. In the last row, a role that had chosen the value can no longer raise it, and keeps it if the limit for all roles is later set lower.

**Test.** `ReleasedInputTest.exemptsNoRoleThatMayHaveChosenItsOwnSetting`.

**Cost.** A real exemption in a backup of 1ab9eb4e must be assigned again, unless the order proves it.
