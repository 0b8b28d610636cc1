# user-5: `import --upsert` failed for tables with further keys

Found by independent test, user-5.

**Symptom.** It failed with a unique key, a foreign key, an identity column, or an omitted column of a domain with a default.

**Cause.** The list of [leads-3](staged_import_and_foreign_keys_leads-3.md). The key was also assigned to itself, and only a column's own default counted.

**Fix.** It merges by the primary key, assigns the other columns, and knows identities and the defaults of domains.

**Test.** `ImportedColumnTest.upsertsByThePrimaryKeyAlone`.

**Cost.** None.
