# backups-11: `restore --table` omitted what a function needs

Found by independent test, backups-11.

**Symptom.** Each insert failed.

**Cause.** Only the table's own text was searched for sequences, and only for qualified names.

**Fix.** `DefinitionSelector` follows all references, also the unqualified ones of quoted bodies.

**Test.** `RestorableBackupTest.restoresWhatATableNeedsAndChangesNoSharedObject`.

**Cost.** A word of a body can select an object that it does not use.
