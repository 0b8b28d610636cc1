# Unnesting: from Apply to a choice of forms

## Problem

Every correlated subquery must become a fixed number of joins, with PostgreSQL's answers and errors. The search must see
the original, magic-set and unnested forms side by side, and twenty nesting levels must still plan quickly.

## Options

| Option | Result |
|---|---|
| Push the domain to the leaves, then delete domain joins that equalities cover | Not built. The deletion needs a proof that nothing above can fail, which is a second traversal with the same case analysis. |
| Lift the correlation to the top where possible; push the domain otherwise | Chosen. Lifting is substitution, and it refuses exactly where an error could appear. The magic form of a liftable subquery is the lifted plan with one semi join. |
| One shared plan for a nested level, parameterized by its domain | Not built. Its statistics differ per enclosing form, so the memo would need a context in every group key. |
| A copy of the nested levels per form | Chosen, with a limit: all combinations for the two innermost levels, and one kind of form above them. |

A nested Apply stays an Apply while the enclosing domain is pushed into its left input. Each level is then the same problem
again, and domains of different levels are never crossed. `batched_apply` and `magic_set` are one logical plan under two
names, which the search separates by how the domain moves. That gives two plans per level instead of three.

Rewriting alone, warm: q01 0.3 ms, q14 1.6 to 2.3 ms (73 nodes), twenty nested `EXISTS` 4 to 5 ms (206 nodes), twenty nested
averages 21 ms (459 nodes).

## What went wrong

- **A cross product of 588 million rows.** In `x NOT IN (SELECT outer_column FROM t)` only the select list is correlated, so
  the domain was joined with `t` on nothing. With a randomized plan, a node ran out of memory. The select list of an existence
  test is now inlined into its condition.
- **"A failing conjunct never moves below a join" was too strict.** `s.k = r.k + 1` can overflow, so it stayed above the
  domain join, which then had no key. Now an equality that can only overflow is a key, and one that divides is a key if no other
  equality could protect it. This was found by reading the rule, not by a test: the test tables are too small to time out.
- **A division marked as safe was safe only inside its CASE.** `stddev` divides by n(n - 1) in a branch. The pass that computes
  expressions once per key moved the division out of the branch, and groups of one row raised 22012. All 514 recorded cases
  passed; random queries against PostgreSQL hit it in 12 of 6,201. An expression marked as safe must be safe everywhere, so the
  divisor is now NULL for one row.
- **Predicate pushdown hid the scalar aggregate.** It merged `cost > avg` into the join condition before the average's projection
  was hoisted, so q01 and q02 had only the general domain form. Predicates now stay above a subquery with exactly one row.
- **The binder evaluates select-list subqueries above LIMIT.** That separated q05's two aggregates, and they were not coalesced.
  Coalescing now passes a limit.
- **q14 multiplied invoices by carriers.** `billed.carrier_id <> c.carrier_id` put the carrier into two nested domains: 2.1 million
  rows at 5 million shipments a day. A column that occurs in no equality is now lifted out of the domain. At 400,000 a day the
  largest intermediate result of the subqueries fell from 53,842 to 6,622 rows, and the CPU time from about 500 to 210 ms.
- **q03 restricted only the first of its two scans** to the country's carriers. The domain now follows equalities into nested
  subqueries, and outer rows under `EXISTS` are deduplicated before they move: 345,510 rows became 48,521. The two changes were
  measured only together (CPU about 410 to 290 ms).

## Verification

The recorded cases pass under every strategy and with randomized plans. A separate generator, aimed at ranges, splitting,
coalescing and guards, compared about 36,000 queries with PostgreSQL 15 after the `stddev` fix, without a mismatch. Another 4,438
had divisions by zero and scalar subqueries with several rows. PostgreSQL raised an error for 745 of them, and Convoy for
exactly the same ones.
