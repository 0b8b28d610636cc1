# binding-2: a subquery called `setval` behind `OR`, `AND` or a nested branch

Found by an independent test, binding-2. It is a remainder of sequences-1.

**Symptom.** `... OR (SELECT setval('s', max(id)) FROM t) > 0` set the sequence back although the first operand was true. So did a subquery inside a correlated subquery of an untaken branch.

**Cause.** `PlanBuilder` guarded a later operand only if its subquery could fail. `GuardedSequenceCalls` skips the uncorrelated parts of a correlated subquery.

**Fix.** A volatile subquery in a later operand gets a guard if the statement changes a sequence. The nested form raises 0A000, by [the rule for `setval`](../../decisions/catalog/positions_of_setval.md).

**Test.** `guarded_sequence_calls.slt`. Its new statements gave other results on the previous build.

**Cost.** Not measured.
