# assumptions-12: a locale with other digits made backups unrestorable

Found by independent test, assumptions-12.

**Symptom.** The definitions of sequences had Arabic digits.

**Cause.** `%d` formats in the default locale.

**Fix.** Every command formats in the root locale. A restore converts the digits in the sequences of existing backups.

**Test.** `RestorableBackupTest.repairsTheSequencesOfAnEarlierRelease`. The locale of a node is checked only by the reproduction.

**Cost.** None.
