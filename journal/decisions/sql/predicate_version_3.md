# Corrected results of functions, and the definitions that store them

Six corrections change the value of an expression that a partial index may use: `ILIKE` with a `char(n)` pattern, a cast of `char(n)` to `bytea` or `json`,
a cast to `time[]`, the classes `upper` and `lower`, the empty JSON path, and a time in a gap of MSK.

| Option | Result |
|---|---|
| Keep predicate version 2 | An index could lack rows that its predicate now selects. |
| Version 3 for every new partial index, and version 2 is outdated | Tried. It trusted an index that nodes of 0.3.0 had written ([rollout-1](../../fixes/storage/predicate_of_two_releases_rollout-1.md)), and every existing unique index counted as outdated. |
| Gate the functions on the cluster version | The evaluation context, which is part of every plan, would need the version, and both results would stay in the code. |
| Version 2 stays current unless its text may have such an operation | Chosen (`PredicateVersions`). Each write of such an index matches its predicate's text; not measured. |

Queries ignore an index with such an operation unless it was created at cluster version 5, and it receives the deletes of all rows.
Below that version, a new node [refuses to add rows to it](../../fixes/storage/predicate_of_two_releases_rollout-1.md).

The corrections of user-9 and values-6 apply [only to new definitions](meaning_of_stored_definitions.md).
