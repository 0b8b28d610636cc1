# catalog-2: a function of another schema caused 40001

Found by independent test, catalog-2.

**Symptom.** A `REPEATABLE READ` statement that calls `public.f` failed after a change of `other.f`. A regression of the fix of migrations-1.

**Cause.** The overloads of all schemas were compared.

**Fix.** The binder names the schemas that it searches, and only those are compared.

**Test.** `UnrelatedChangeTest.conflictsOnlyWithAFunctionOfASearchedSchema`.

**Cost.** None.
