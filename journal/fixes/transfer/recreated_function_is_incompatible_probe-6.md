# probe-6: `restore --table` refuses a function that was created again

Found by independent test, probe-6.

**Symptom.** A function of 0.3.0 with one named result column, created again with the same text after finalization, is "incompatible" with that of an older backup.

**Cause.** It has changed: `alias.*` of the new function is a scalar, and of the old one a row.

**Decision.** The refusal is right, and its message names the remedy. The code is unchanged, so there is no test.
