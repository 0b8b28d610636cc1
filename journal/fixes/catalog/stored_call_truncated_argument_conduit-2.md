# conduit-2: a stored call truncated its argument to a `varchar(n)` domain

Found by independent test, conduit-2.

**Symptom.** A view, check, default or policy cut a long argument, where a query raises 22001. A policy then showed another tenant's rows.

**Cause.** A stored call kept its overload by an explicit cast of each argument, and such a cast truncates.

**Fix.** The call has [its function's id](../../decisions/catalog/references_by_id.md), so the cast is omitted where the parameter limits a length.

**Test.** `StoredTextTest.rejectsAnArgumentThatIsTooLongForTheDomainOfAStoredCall`.

**Cost.** The printed call has no cast either, so it needs [its signature](call_with_limited_string_rename-5.md). PostgreSQL's dump has the cast, and truncates after a restore.

**Open.** In a definition from before `finalize-upgrade`, and in a backup of one, the added cast cannot be told from a written one. The changelog says to create it again.
