# probe-3: `restore --table` omitted a sequence that `format` names

Found by independent test, probe-3. A regression of the fix of [custody-3](sequence_of_another_tenant_custody-3.md).

**Symptom.** With `nextval(format('%I.numbers', tenant))` in a function, the restore exited with 0, and inserts raised 42P01.

**Cause.** The `I` of `%I` counted as the name of another schema.

**Fix.** A format specifier counts as no schema.

**Test.** `RestorableBackupTest.restoresASequenceWhoseSchemaIsAFormatArgument`; seen to fail without the fix.

**Cost.** None.
