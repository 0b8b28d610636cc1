# A view and a change of its table both committed

Ids: transactions-4, leads-8, suspicions-8. Found by independent testers (models).

**How it showed.** `CREATE VIEW ... SELECT *` was uncommitted while another session added or dropped a column, or the reverse. Both committed. The view then
returned other columns' values, or showed its grantees a new column. `DROP TABLE` left a view of a missing table, and two replacements formed a cycle.

**Cause.** Only the binder checked dependent views, in the statement's snapshot. The expansion of a view also kept the columns beyond its list of names.

**Fix.** `SchemaPreconditions` adds to the commit what the binder relied on: the identity and a digest of the definition of every relation that a view
reads (`RequireRelation`), and the dependent views of every relation that is altered, replaced or dropped (`RequireDependents`). Under `READ COMMITTED` each later
statement checks them too, so a transaction cannot read its own outdated view. A stored view whose query has another number of columns, which an earlier
release could leave, selects its columns by name, or fails with 42P16.

**Not repairable.** A view that an earlier race left with the same number of other columns cannot be told from one with a column list.

**Tests.** `SchemaRaceTest.failsTheSecondOfAViewAndAChangeOfItsTable` and `failsTheReadOfAnUncommittedViewWhoseTableHasChanged`.

**Cost.** The second transaction fails with 40001, also if the `ALTER TABLE` would not have affected the view. Plain writes carry no new precondition.
