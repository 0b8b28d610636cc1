# wire-14: Eight small differences from PostgreSQL

Found by independent test, wire-14.

**Symptom.** `READ ONLY` outlasted `RELEASE`; a time in a gap of MSK was an hour late; an ISO timestamp was accepted as a `time`; a missing row without columns was `{}`; a write read an untyped parameter in the time zone of Execute. The other three concern `array_append`, `#>>` and an upsert.

**Cause.** Each rule was missing.

**Fix.** `RELEASE` restores the mode. MSK has the offset that it stands for at the resulting instant. The timestamp raises 22007, and the row without columns 0A000 in a query with an outer join. A portal keeps the time zone of its Bind.
[values-6](../sql/six_differences_in_values_values-6.md) covers `array_append` and `#>>`. The upsert already raised 21000 after the fixes of batches-4 and batches-7.

**Test.** `BindMessageTest`; `rare_values.slt`.

**Cost.** The result of a function changes: see [the predicate version](../../decisions/sql/predicate_version_3.md).
