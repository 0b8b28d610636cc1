# runbook-4: `restore --table` did not recognize an equal function

Found by independent test, runbook-4.

**Symptom.** It failed with 42723.

**Cause.** It looked the function up by a name that has the ids of its parameters' types.

**Fix.** It also looks for an equal definition.

**Test.** `RestorableBackupTest.sharesAFunctionWhoseTypeHasAnotherId`.

**Cost.** None.
