# conduit-8: a narrowed column and a renamed enum kept their local definitions

Found by independent test, conduit-8.

**Symptom.** After `bigint` became `integer`, `sum(n) / count(*)` had a fraction. An enum did not follow a rename to a name that it had had before.

**Cause.** A wider local type was always taken for the user's choice. `EnumWriter` skipped each definition that it had ever written.

**Fix.** A local type that equals the source's previous one follows in both directions. `EnumWriter` remembers only the last definition of each enum.

**Test.** `SourceChangeTest.followsEnumToEarlierName`, `keepsWiderLocalType` and a case of `followsChange`.

**Cost.** A view on the column now prevents a narrowing too, except [between string types](view_prevents_narrower_string_decoder-3.md).
