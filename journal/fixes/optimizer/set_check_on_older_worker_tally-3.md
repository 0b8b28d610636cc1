# tally-3: a worker of 0.3.0 does not know the check of a set

Open, and without a test, since that needs a node of 0.3.0. Found by independent test, tally-3. A regression of the fix of rollout-3.

**Symptom.** During a rolling upgrade, a query with `jsonb_array_elements` fails with 42883 after any row has raised 22023, even an unread one.

**Cause.** `ErrorSets` adds the call `check_set_...` at any cluster version.

**Fix.** None was tried. The rewrite needs the cluster version, which must then be part of the key of a cached plan. The error ends when the last node is upgraded.
