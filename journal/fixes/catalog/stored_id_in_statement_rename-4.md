# rename-4: a role could break all catalogs by writing a stored id

Found by independent test, rename-4.

**Symptom.** After `CREATE VIEW v AS SELECT pg_oid_0.regprocedure()`, `pg_class` and backups failed with XX000 for all roles.

**Cause.** The binder accepted the stored spelling in a user's text, for an object of any kind, and the printer cast that object to a function.

**Fix.** The parser refuses a call with such a qualifier in a client's statement with 3F000. The binder cannot, because `LIKE` and changes of types bind stored texts as new ones. The binder and the printer also check the kind of the object.

**Test.** `StoredTextTest.rejectsAStoredIdInAStatement`.

**Cost.** One pass over the tokens of each parsed statement; not measured.

**Open.** A cast, and the quoted body of a function, can still name an existing type or function by id.
