# `ADD COLUMN` stored a date outside its range

A lead of an independent tester (a model), without an id.

**How it showed.** `ADD COLUMN d date DEFAULT DATE '290000-12-31' + 5` succeeded, and `SELECT *` of the table then failed with 22008.

**Cause.** The value for the existing rows goes into the table's descriptor, so it passes no check of written rows.

**Fix.** `AlterTableBinder` checks it with `TimeRanges`. **Test.** `AddedColumnDefaultTest.refusesADefaultOutsideTheRangeOfItsType`. **Cost.** None.
