# conduit-1: the type in a column definition list did not follow a rename

Found by independent test, conduit-1.

**Symptom.** After a rename, a view with `jsonb_to_record(...) AS item(cost amount)` failed, or used a new type of the old name.

**Cause.** The catalog finds a type only after `::` or `AS`.

**Fix.** The type is [stored by id](../../decisions/catalog/references_by_id.md), as `pg_id_7.amount(0)`. The search is a rule of the log and cannot change, and it finds this spelling as it does a call.

**Test.** `StoredTextTest.keepsTheNamesThatCallsAndCastsImply`.

**Cost.** It takes effect with `finalize-upgrade`.
