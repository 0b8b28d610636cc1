# A limit beyond a column's precision lost rows

Found by an independent tester (a model).

**Symptom.** With `amount numeric(10,2)`, `i.amount <= 9007199254740991 AND NOT EXISTS (... abs(p.amount - i.amount) < 0.0001)` found no inner row, so
a `DELETE` removed paid invoices. An equality with such a constant failed with 22003.

**Cause.** The optimizer derives a bound for the other table by evaluating `amount + 0.0001` at the limit. That addition was resolved for
`numeric(10,2)`, where it cannot overflow, and has no check.

**Fix.** A value outside an operand's type never replaces it: that end of a range is unbounded, and an outer column stays a column. These are the two
rewrites that put the end of a range into an expression.

**Test.** `sqllogic/limits_beyond_type.slt`.

**Cost.** None: such a limit excludes no row, or all.
