# Resolving names in search_path

**Problem.** `search_path` was stored and ignored. A reviewer (a model) showed that `SET search_path = staging; DROP TABLE IF EXISTS orders` dropped
`public.orders` (W1). The search order was written out in three places. Reading the grammar for other ignored syntax found the same fault in
three-part names: `DROP TABLE staging.public.orders` ignored the database.

**Decision.** `SearchPath` alone knows the order. The binder, `GRANT`, the indexes of temporary tables and remote planning all use it.
The plan cache is keyed by bound plans and prepared statements are bound at each execution, so neither changed. The reply cache of remote planning is keyed by text,
so `PlanRequest` has the path. Another database's name gives `0A000`, except in the text of a stored view.

| Question | Chosen | Rejected |
|---|---|---|
| A path without `public` | Hides it | Refusing the value: dumps and drivers set such paths, and user schemas need the mechanism |
| `$user` | Matches no system schema | PostgreSQL's rule: the superuser `convoy` would create its tables in the system schema `convoy` |
| Views | A name that the default path resolves differently gets its schema in the stored text | Storing the path: a format change, and backups would have to set it for each view |
| Stored defaults with invalid list syntax | Parsed leniently | An error: the role could not log in |

`SET` now takes each literal as one name. Backups wrote the whole path as one literal, which would have hidden `public` after a restore, so the manifest has format 3 and older ones are converted.

**Other ignored input.** 86 statements with ignorable settings, clauses, modifiers and options ran on PostgreSQL 15 and on Convoy. None that succeeds on both gave another result.
Convoy accepts 14 that PostgreSQL refuses, such as an unknown operator class, `NULL NOT NULL` and `DISCARD nope`.

**Tests.** `sqllogic/search_path.slt`, `RoleTest`, `RemotePlanningTest`.
