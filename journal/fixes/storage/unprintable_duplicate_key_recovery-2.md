# A duplicate key that cannot be printed stopped its shard

Bugs recovery-2 and stress-3, found by an independent tester (a model).

**Symptom.** The second insert of a date outside the range of its type made every replica log "Cannot apply entry" and restart, also after
a restart of all nodes.

**Cause.** The state machine formats the key for the message of 23505, and the formatter raised 22008.

**Fix.** Such a value appears as `<date out of range>` in the message. A range check on the gateway prevents new cases, but only this
lets a log that already has the entry replay. Catching exceptions around the whole entry would be wrong: a full disk or a corrupt file
fails one replica only, which would then differ from the others.

**Test.** `ExtremeValueTest`.

**Cost.** None.
