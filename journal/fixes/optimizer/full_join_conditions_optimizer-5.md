# optimizer-5: the plan doubled with each subquery nested in a FULL JOIN condition

Found by an independent tester (a model). Ten levels had 48,992 memo groups and took 18 s.

**Cause.** The condition was bound twice: for the left join, and for the anti join that finds the unmatched right rows.

**Fix.** The left join is stored. A right row is unmatched if no matched row has identical values in the columns that the condition reads. A row id would
be simpler, but is volatile, and would make an enclosing subquery run once per outer row.

**Test.** `DocumentedBoundsTest`, and the full joins of `RewriteGenerator`. Twice the depth now has 2.2 times the groups.

**Cost.** The left join's rows are stored, and the subquery is evaluated once instead of twice.
