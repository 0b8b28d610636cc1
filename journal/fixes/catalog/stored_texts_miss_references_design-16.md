# design-16: stored definitions missed some references

Found by independent test, design-16.

**Symptom.** `currval` in a default followed the search path. An escape string or a nested comment hid a reference, a `regtype` literal did not follow a rename, and a body did not protect the key of its `GROUP BY`.
Literals of `regproc`, `regprocedure` and `regnamespace` had the same fault.

**Cause.** References were found by searching the text for names.

**Fix.** The binder [writes the id](../../decisions/catalog/references_by_id.md) of each type and function, and of the object of each such literal. `finalize-upgrade` does so for the definitions of earlier releases.
The argument of `currval` and `setval` is [qualified](../../decisions/catalog/stored_texts_across_renames.md). A drop of a primary key binds function bodies too.

A first fix replaced only the spelling `'name'::regtype`, by `pg_typeof`. It is removed.

**Test.** `StoredTextTest`, `RandomDefinitionTest`, and `StoredDefinitionUpgradeTest.bindsTheReferencesOfFormat4AtFinalization` on a directory of release 0.3.0.

**Cost.** See the decision. If several schemas have the sequence or type that an old default, check or policy names in a literal, nothing shows which was meant.
That text stays as it is, and follows the session's search path as in release 0.3.0. The predicate of an old index is not converted.
