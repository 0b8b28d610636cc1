# Three spurious outcomes in calls and casts

The first two were found by independent test, as leads, and the third by a comparison with PostgreSQL while rename-1 was fixed.

| Symptom | Cause | Fix | Test in `StoredTextTest` |
|---|---|---|---|
| An outer join's NULL of a `NOT NULL` domain raised 23502 as an argument or result of a function | The call checked a value that already had the domain | It skips the checks, as a cast does | `passesTheNullOfAnOuterJoinAsADomainWithNotNull` |
| A client's cast could name a type by `pg_id_N` | Only calls were refused | 3F000, except for the cast of a parameter, which `DomainParameters` writes | `rejectsAStoredIdInAStatement` |
| A view with `FROM"f"()` raised 42601 | The qualified name merged with the key word | A space precedes it | `bindsTheColumnsOfAResultTableById` |

Each test failed without its fix. The cost is not measured. Other positions of a type, such as a column definition, still accept an id.
