# access-19: a restored table got the default privileges of its schema

Found by independent test, access-19.

**Symptom.** A role could read a restored table outside `public`, although its privilege had been revoked.

**Cause.** One probe view in `public` stood for all schemas.

**Fix.** `DefaultPrivileges` probes each schema that gets a relation.

**Test.** `RestoredMeaningTest.ignoresTheDefaultPrivilegesOfEachSchema`.

**Cost.** Four statements for each schema.
