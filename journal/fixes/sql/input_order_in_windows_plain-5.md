# Windows over a sorted view lost its order, or failed

Found by an independent tester (a model).

**Symptom.** `array_agg(id) OVER ()` ignored the order of the view, as did `first_value` and `ROWS` frames. `SELECT row_number() OVER (), count(*)`
from it raised 42803.

**Cause.** The order was supplied to four functions only, and before a later item showed that the query aggregates.

**Fix.** It is supplied when the plan is built, to each call that can observe it and whose peers stay the same. `GROUPS` frames, `RANGE` frames with
`EXCLUDE`, and `EXCLUDE GROUP` or `TIES` still see the rows in any order.

**Test.** `window_input_order.slt`.

**Cost.** Such a window sorts its rows.
