# connectors-4: a subquery with another alias was taken for a grouping key

Found by an independent tester (a model), in the fix of [suites-3](equal_subqueries_in_group_by_suites-3.md). Under `ROLLUP` it was NULL in the sets without that key,
where PostgreSQL and 1ab9eb4e evaluate it.

**Cause.** The bound plans that were compared have no table aliases; PostgreSQL's query trees do.

**Fix.** The canonical form includes them. **Test.** `repeated_subplans.slt`. **Cost.** One map entry per column of an aliased table.
