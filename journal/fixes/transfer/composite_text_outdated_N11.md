# N11: a composite value in text_columns was outdated after ALTER TYPE

Known from release 0.3.0, N11.

**Symptom.** The rows lacked the new field until the subscriber reconnected.

**Cause.** The fingerprint omitted the fields of composite types.

**Fix.** The fingerprint and the definition share one query of the types' versions.

**Test.** `SourceChangeTest.followsChange`, "a composite type gets a field".

**Cost.** Not measured.
