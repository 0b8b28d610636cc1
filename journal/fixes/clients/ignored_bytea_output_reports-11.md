# reports-11: `bytea_output = escape` had no effect

Found by independent test, reports-11.

**Symptom.** The output stayed hexadecimal.

**Cause.** Nothing reads the setting.

**Fix.** The value never worked, so it raises 0A000.

**Test.** `rare_values.slt`.

**Cost.** Not measured. No format changes.
