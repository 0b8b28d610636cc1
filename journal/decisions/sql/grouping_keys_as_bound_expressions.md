# Grouping keys are matched as bound expressions

Closes connectors-leads, apps-7 and apps-8.

**Problem.** Under grouping sets, a computed key can be NULL while its columns are not, so the answer depends on which parts of an expression read a key.
Four classes imitated PostgreSQL 15's planner, and 275 of 21,176 generated queries were still wrong.

**Design.** `GroupingKeys` matches top-down, as PostgreSQL 18's parser does. `ExpressionForm` makes implicit and explicit casts equal. Where the sets matter,
the text must agree too, but for qualifiers and casts, because binding turns `n = 4.0` into `n = 4`.

**Matching alone is not enough.** PostgreSQL 18 still matches a second time after simplifying, so both releases read the key `n < 5` for `NOT n >= 5`.
`AmbiguousKeys` does not imitate that. It raises 0A000 if an expression has all columns, constants and functions of such a key outside the key's occurrences.

`GroupingGenerator` wrote the queries. A fifth are reports that spell each key in one way; the others respell keys on purpose.

| Version | Queries | Neither release's answer | Valid but refused | Reports refused |
|---|---|---|---|---|
| First; it compared the positions of string literals | 20,000 | 500 | 4,930 | 1,117 |
| A constant never reads a key | 20,000 | 192 | 1,726 | 0 |
| Nor does an uncorrelated subquery; no exemption for omitted keys | 20,000 | 7 | 1,915 | 0 |
| Windows on relabeled keys are refused; new seed | 30,000 | 8 | | |
| Repeated items count as expressions; new seed | 30,000 | 1 | 3,478 | 0 |
| Two relabelings of one column; new seed | 30,000 | 1 | | 0 |

For the last mismatch, PostgreSQL 18 fails with an internal error (`wrong varnullingrels`); Convoy reads the key, and 15 computes it again.

An independent tester (a model) then found two forms that the generator lacked: `COLLATE` makes another key, and `(a AND b) AND c` is one chain. Both are fixed and generated now.

**Wrong guesses.**

- That PostgreSQL 18 makes a constant NULL inside another item. Neither release does, and 18 treats `current_date` and uncorrelated subqueries the same way.
  So no list of immutable functions is needed.
- That a resemblance is harmless if the key's columns are omitted together with it. Under `ROLLUP (code::text, code)` the key is present and its column is not.

**Keys that cast a column (sqltest-9).** 36,572 valid queries combined each column type, cast and operation. With no refusal for such keys, 179 had neither release's answer.
`KnownCasts` therefore exempts only expressions whose operations have known implicit casts; 27,409 are then answered. That run also found `varchar[] || code` reading the key `code::text`.

**Cost.** 29 expressions of `implicit_grouping_keys.slt` that were answered raise 0A000, and so do stored views of these forms. About 1 generated query in
1,000 is answered where PostgreSQL raises 42803, as `n + (1 + 1)` under `GROUP BY n + 2`; refusing those would also refuse valid spellings.
