# probe-2: after a rollback, `restore --table` refused an unchanged function

Found by independent test, probe-2.

**Symptom.** A function that was created under another search path "exists, but is incompatible".

**Cause.** Release 0.3.0 prints that path as a fixed one, and the comparison allowed this only in the backup.

**Fix.** It allows it on both sides. The command of 0.3.0 itself still refuses, so use this build's.
A backup of an unreleased build, which spelled the path in a third way (probe-5), is accepted too. That report's other case concerns only data of an unreleased build, and is not converted.

**Test.** `RestorableBackupTest.sharesAFunctionWhosePathTheClusterPrintsAsFixed`. Without the fixes it failed at its check for probe-4.

**Cost.** `--table` also shares a function that has been given the same path as a fixed one.
