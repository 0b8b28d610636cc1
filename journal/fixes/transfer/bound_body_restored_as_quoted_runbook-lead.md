# A restore turned a body after `RETURN` into a quoted one

Found by independent test, as a lead of the runbook's part.

**Symptom.** A restored function that named an index or an identity's sequence failed with 42P01 after their rename.

**Cause.** The function precedes those objects in a backup. With `check_function_bodies = off`, a body that cannot be bound is stored as a quoted one.

**Fix.** At its end, the restore defines such functions again. One whose object is not restored, as with `--table`, stays quoted.

**Test.** `RestorableBackupTest.bindsAFunctionBodyThatNamesAnIndexOrAnIdentity`.

**Cost.** One more listing of the definitions if the backup has a bound function. Not measured.
