# steward-4: `restore --table` failed because another tenant's function or sequence had changed

Found by independent test, steward-4. A regression after release 0.3.0.

**Symptom.** The restore of `acme.invoices` asked to rename `globex.get_rate()`.

**Cause.** `DefinitionSelector` ignored the schema of a call in a quoted body, and the fixed search path of the function.

**Fix.** `BodyReferences` excludes a function or sequence that the parsed body cannot reach by its schema or that path. Without either, the caller's path decides, so all schemas still count.

**Test.** `SingleTableRestoreTest.ignoresTheChangedObjectsOfAnotherTenant`, seen to fail first.

**Cost.** Not measured.
