# custody-3: `restore --table` took the sequence of another schema for a moved one

Found by independent test, custody-3. A regression of [runbook-16](shared_sequence_after_undo_runbook-16.md).

**Symptom.** Each tenant's schema has `orders (id serial)` and a quoted function that calls its sequence. The restore of a dropped `acme.orders` failed, and printed statements that would have moved the sequence of a later tenant.

**Cause.** A function counted as a user of every sequence whose name occurs in its body, whatever the schema.

**Fix.** A literal with another schema does not use the sequence. A quoted body does not follow a move, so a sequence with the same name can still be the moved one,
unless a function in that sequence's own schema uses it.

**Open.** If the later tenant has the sequence but no such function, it looks like a moved one, and the restore still fails. Ignoring quoted bodies would end that, but after a real move the function would repeat its values.
The message now names the other remedy, which is to create the missing sequence (`KnownTransferIssueTest.restoresATableBesideASequenceOfTheSameName`).

**Test.** `RestorableBackupTest.takesNoSequenceOfAnotherTenantForAMovedOne` and `sharesNoSequenceWithAFunctionThatNamesAnotherSchema`, both seen to fail first.

**Cost.** Not measured.
