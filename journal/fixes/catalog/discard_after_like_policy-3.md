# policy-3: `DISCARD TEMP` always gives 40001 after `LIKE`

Open. Found by independent test, policy-3.

**Symptom.** It fails if one temporary table has the serial default of another. Release 0.3.0 fails too.

**Cause.** Not traced. It resembles design-18.

No fix was tried. `known-issues/policy-3_discard_after_like.slt` shows it.
