# bounds-6: date arithmetic on a row that a join removes failed a large result

Found by an independent tester (a model), in the fix of [K19](../sql/range_of_dates_K19.md).

**Symptom.** A view with `shipped_on - 1`, joined with a table that has no match for its row `4714-11-24 BC`, raised 22008 in results of 100,000 rows and more.

**Cause.** The optimizer treats date arithmetic as unable to fail, so the item stayed below the join. No strict plan runs after the first row.

**Fix.** If only projections read such an item, it moves like a failing one: above joins, and into `CASE` branches (`ReturnedTimeItems`).

**Test.** `LateTimeArithmeticTest` checks the plan, since the error depended on timing. **Cost.** A join that repeats a row also repeats its arithmetic. The freight plans are unchanged.

**What remains.** An item stays in place if a condition, subquery or window reads it too (`known-issues/bounds-6_guarded_date_item.slt`).
Moving those was not tried: such items are the bounds of range joins, which must not count as failing ([templates-2](unguarded_date_arithmetic_templates-2.md)).

**Later.** [Errors as values](../../decisions/optimizer/errors_as_values.md) replaced this mechanism. The open cases are regression tests in `error-values/`.
