# Verifying reused and remote plans

`convoy.verify_plans` checks that a cached or remote plan is the plan of the statement as it would be bound now.

| Option | Result |
|---|---|
| Compare the physical plans | Not built. Equal bindings can get different plans, from replayed searches and changed statistics. |
| Bind the cached form again, and compare the bindings | Chosen for prepared writes, which cannot run twice. It finds an outdated entry, but not a wrong generalization such as optimizer-1. |
| Bind with the actual values, run without any cache, and compare columns and rows | Chosen for queries. It covers the three caches of plans, remote plans and cached results in one way. |

The rows of a query that is volatile, depends on the order of rows, reads a system table or has over 100,000 rows are not compared; its binding and columns are.

`SqlLogicTest` runs the files about functions, policies and settings in this mode, with remote planning. With `-Drandom.verifiedFiles='.*'` it runs all 84, which passed in 91 s on four cores.
It repeats each query, and runs it again after each later statement. `LocalWriteTest` and `RandomHiddenRowTest` use the mode too.

With the catalog version removed from the key of `PreparedPlans`, the mode raised `XX000` after `CREATE OR REPLACE FUNCTION`.
