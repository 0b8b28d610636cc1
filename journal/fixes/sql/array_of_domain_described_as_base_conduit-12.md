# conduit-12: an array of a domain is described as an array of its base type

Open. Found by independent test, conduit-12.

**Symptom.** node-postgres reads an array of a `numeric` domain as floating-point numbers, and loses digits.

**Cause.** `RowDescription` takes its OIDs from `SqlType`, which has no domain.

**Fix.** None yet. `BoundQuery` and `StatementDescription` must carry the domain's OID, and a binary array must name it as its element type.

**Test.** `KnownResultMetadataIssueTest.describesAnArrayOfADomainAsOneOfItsBaseType` is expected to fail.
