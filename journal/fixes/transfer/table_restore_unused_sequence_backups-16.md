# backups-16: `restore --table` failed for an owned sequence that no default uses

Found by independent test, backups-16.

**Symptom.** `OWNED BY` named a missing sequence.

**Cause.** Only literals selected a sequence.

**Fix.** Ownership selects it too.

**Test.** `RestorableBackupTest.restoresWhatATableNeedsAndChangesNoSharedObject`.

**Cost.** None.
