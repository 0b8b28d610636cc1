# `DISTINCT ON` with `ORDER BY` ignored the order of its subquery

Found by an independent tester (a model).

**Symptom.** `SELECT DISTINCT ON (lane) ... FROM (... ORDER BY lane, taken_on DESC) r ORDER BY lane` did not return each lane's latest row.
`array_agg` and `string_agg` with `ORDER BY` lost that order among ties too.

**Cause.** The subquery's order was used only if there was no other.

**Fix.** It now breaks the ties of the explicit order.

**Test.** `inner_order_breaks_ties.slt`.

**Cost.** More sort keys in such queries; not measured.
