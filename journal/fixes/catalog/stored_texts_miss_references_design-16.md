# design-16: stored definitions missed some references

Found by independent test, design-16.

**Symptom.** `currval` in a default followed the search path. An escape string or a nested comment hid a reference, a `regtype` literal did not follow a rename, and a body did not protect the key of its `GROUP BY`.

**Cause.** References are found by searching the text.

**Fix.** New definitions get spellings that the searches find: [the decision on stored texts](../../decisions/catalog/stored_texts_across_renames.md). A drop of a primary key binds function bodies too. A `regtype` literal without `::` is still stored as it is.

**Test.** `StoredTextTest`; `known-issues/design-16_implicit_regtype_literal.slt` for the rest.

**Cost.** Definitions that release 0.3.0 has stored keep their spelling until they are created again.
