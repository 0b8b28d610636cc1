# templates-4: two outer operands with different errors fail a query

Open. Found by an independent tester (a model), in the fix of [K17](K17_errors_of_outer_operands.md).

The strict plan defers only the operands that can raise the observed SQLSTATE, and its own error is final. So a division by zero and an overflow on a row
without a match still fail the query. 1ab9eb4e fails the simple form too, but answers a form with `WITH`.

No fix was tried yet. `known-issues/templates-4_two_operand_errors.slt` shows it.
