# K57: one worker does most of the work of some queries

Open. Known from the limits in `docs/optimizer.md`.

Statistics exist only for table columns, so a frequent value of an expression is not spread. A full join without an equality and a `lag` without
partitions have no key to partition by. The answer is late, never wrong.

No fix was tried: it needs new plans, which is speed work. `known-issues/K57_single_worker.slt` shows it.
