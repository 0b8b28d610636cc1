# Where a statement may call `setval`

No rollback undoes `setval`, and an extra or reordered call makes `nextval` repeat values. PostgreSQL evaluates subqueries on demand and row by row, whereas Convoy runs plan branches in batches.

| Option | Assessment |
|---|---|
| Correct each shape | Three such fixes each left a neighbor (binding-1, binding-2, sequences-3). |
| Evaluate subqueries on demand | It needs a second executor, without decorrelation. |
| Refuse `setval` in every subquery | It refuses common statements that set several sequences, or one under a condition. |
| **Accept listed positions only** | Chosen. |

`SetvalPositions` checks the bound statement, and raises 0A000 before the first call unless both conditions hold:

- **Number.** Each operator above `setval` reads its whole input, or is a scalar subquery that `GuardedSequenceCalls` can guard.
- **Order.** Another call of the sequence is in the same row-by-row chain, or has finished: it is in a source of one row, below an aggregate, in a subquery whose result the call reads, or in an earlier item of the only row.

Two calls of `setval` are taken to set different sequences if a name is computed, as with `pg_get_serial_sequence`. Reads of `last_value` are ordered only within one row.
The check of `SequenceRequests` remains for a physical plan that splits a chain.

The rule also refuses statements that had the right result: about a third of the generated statements with `setval`, most of which nest it, and 2 of 40 handwritten ones.
