# A constant expression that is a grouping key was NULL inside other items

Found by an independent tester (a model).

**Symptom.** Under `ROLLUP (60 * 60, lane)`, `sum(hours) * (60 * 60)` had a NULL total.

**Cause.** Constant keys are matched by their syntax, for the sake of `current_date`. PostgreSQL first folds immutable expressions, and matches no constant.

**Fix.** `ConstantTerms` recognizes operators, numeric casts and common immutable functions over literals. These match a key only in `GROUPING` and as a whole
item, sort key or partition key. A first attempt missed the keys of windows, and that the text of a date is not immutable.

**Open.** A constant from another immutable function, or from a cast of a computed value to another type, still reads the key. Functions do not record whether they are immutable or stable.

**Test.** `constant_grouping_key.slt`.

**Cost.** None.
