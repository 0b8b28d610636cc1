# design-14: a parameter of a domain type was not checked

Found by independent test, design-14.

**Symptom.** `EXECUTE` and Bind accepted a value outside the declared domain.

**Cause.** The declaration was reduced to its base type.

**Fix.** A prepared statement keeps the declaration, and each value is assigned to it. An array literal that a function ignores is checked too.

**Test.** `StoredTextTest.checksTheDomainsOfParameters`.

**Cost.** One read of the catalog for each such value.
