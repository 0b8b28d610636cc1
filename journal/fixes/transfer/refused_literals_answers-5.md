# answers-5: a definition that is now refused failed a restore, or an upgraded table

**Found by** an independent tester (a model). A backup with `'2026-01-05 10'` in a view or default restored no table, since the parser no
longer guesses at that spelling. A first fix tolerated only data exceptions, and exited with 0 after leaving something out. After an upgrade in
place, such a default failed every `ALTER TABLE`, and such an index predicate every insert, update and `ANALYZE`.

**Cause.** Definitions are stored as text, and statements bound those that they did not need.

**Fix.**

- `restore` leaves out a view, default or index after any error of its text, also 0A000 and wrong syntax. It records each omission in its progress table, so
  `--resume` reports it too, and exits with 3.
- `ALTER TABLE` binds only the defaults that it sets. The error of a stored default names its column.
- Writes add no rows to an index of an earlier release whose predicate is refused; no plan reads it. A release that accepts such text again must
  add it to `ChangedPredicates`.

**Tests.** `IncompleteRestoreTest` and `RefusedDefinitionTest`. Directories and backups that 319dbab and 1ab9eb4e wrote with such literals were also upgraded and restored.

**Cost.** The operator must define those objects again. Until then a statement that needs the view or default fails, and so does a rewrite or `DROP COLUMN`
under such an index. A restore that an earlier release began cannot be resumed.

**Rejected.** Keeping the old parser would keep its misreadings, such as 01:00 for 10.
