# steward-1: `restore --table` created dropped functions that the table does not use

Found by independent test, steward-1.

**Symptom.** After the restore, `get_fee(1)` selected an overload that had been dropped. A dropped function of another schema returned too, and hid the public one.

**Cause.** `DefinitionSelector` compared only names: it ignored the signature of a printed call and the schema of a call in a quoted body. The header of a function also named all its overloads.

**Fix.** A call with a signature selects only that overload. `BodyReferences` parses a quoted body, and excludes the schemas that its calls cannot reach.

**Open.** A call in a quoted body has no signature, and neither has any call in a backup below cluster version 5, so it still selects all overloads. Choosing one needs the argument types, and so a catalog of the backup; that was not tried.

**Test.** `SingleTableRestoreTest.createsNoDroppedFunctionThatTheTableCannotCall`, seen to fail first. `createsNoDroppedOverloadOfACallInAQuotedBody` expects the open failure.

**Cost.** Not measured.
