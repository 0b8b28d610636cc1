# Recursive queries

**Problem.** asyncpg could not send an array: it looks up the type with a `WITH RECURSIVE` that holds a second, correlated one.
An exchange runs once, and the round trips of a query must not depend on its rows.

| Option | Assessment |
|---|---|
| Unroll to a fixed depth | Wrong beyond that depth |
| One distributed query per iteration | Reads only the rows that it needs, but its round trips grow with the data, and it cannot be a subquery |
| **Iterate on the coordinator, and gather the other inputs once** | Fixed round trips. The filtered tables of the recursive term move to one node, where they may spill. |

Only the last was built. An exchange above a work table has a prohibitive cost, so the ordinary planners find the coordinator's plan.
Joins build on the invariant input, keep that table across iterations, and publish no runtime filters. A correlated recursion carries
its binding as further columns. That needs a step which returns nothing for an empty work table, so other steps are refused.

**Checks.** 1,500 random queries with up to three recursions each agreed with PostgreSQL 15 under the plan variants. The first run failed at once:
random plans drop join placements, including the only valid one. 20,000 iterations with a join reserve under 1 MB.

**Wrong guess.** Recursion alone did not help asyncpg. Convoy described `oid[]` as `bigint[]`, so the driver looked up that type with the
same query, without end. The lookup now gets `oid[]` and `"char"` in its description. Planning it took 0.35 to 1.4 s on a cold node at a load
average of 146, once per connection and array type.
