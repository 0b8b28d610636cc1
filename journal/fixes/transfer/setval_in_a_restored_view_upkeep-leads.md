# upkeep-leads: a restored view called `setval` on another sequence

A lead of the independent test upkeep, reproduced afterwards.

**Symptom.** A view with `setval('ids', 5)` on a sequence outside `public` was left out by `restore`. If `public` had a sequence of that name, the view changed that one, and the exit status was 0.

**Cause.** A printed view got the current name of a relation only in a literal that was the sole argument of its call.

**Fix.** It is now the first argument. That also covers `pg_get_viewdef` and `pg_relation_size` with two arguments. An existing backup keeps the unqualified name.

**Test.** `RestorableBackupTest.keepsTheSequenceOfSetvalInAView`, seen to fail first.

**Cost.** None.
