# binding-4: a repeated parameter did not get the domain of its column

Found by an independent test, binding-4. It is a remainder of conduit-11.

**Symptom.** In `INSERT INTO loads (weight) VALUES ($1) RETURNING to_kg($1)`, the call took the overload for the base type, and an unrounded value.

**Cause.** Only casts recorded the domain of an untyped parameter.

**Fix.** `Parameters.completeAssignments` records the domain of the target column. A parameter that the same row also uses as another type keeps the base type, so that its stored values do not change. PostgreSQL rejects such a row.
The select list of `INSERT ... SELECT` still infers the base type.

**Test.** `domain_input.slt`. Its new query gave another result on the previous build.

**Cost.** The value is checked against the domain once more. Not measured.
