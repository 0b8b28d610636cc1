# user-7: A parameter that was cast to a domain over `varchar(n)` was truncated

Found by independent test, user-7.

**Symptom.** `$1::port_code` stored the first characters of a longer value. PostgreSQL raises 22001.

**Cause.** The cast was bound as an explicit cast to the base type. In PostgreSQL an untyped parameter gets the domain as its type, and is read by its input function.

**Fix.** `ExpressionBinder.isDomainInput` converts an untyped parameter as an assignment. A description reports the inferred domains, so that Bind and `EXECUTE` treat them like declared ones. A first version cast to `varchar` and then assigned; that left the error to the first row, and a query without rows succeeded.

**Test.** `DomainParameterTest`; `domain_input.slt`.

**Cost.** Not measured. No format changes.
