# policy-4: `REASSIGN OWNED` skips temporary tables

Open. Found by independent test, policy-4.

**Symptom.** The new owner gets 42501. A regression of the fix of access-15, which gave such tables an owner.

**Cause.** Not traced.

No fix was tried. `known-issues/policy-4_reassigned_temporary_table.slt` shows it.
