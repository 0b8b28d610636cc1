# subscriptions-6: a source renamed the labels of other tables

Found by independent test, subscriptions-6.

**Symptom.** Two subscriptions shared a local enum by name. One source's `RENAME VALUE` changed the other's rows.

**Cause.** `EnumWriter` used any local enum of that name, whoever else used it.

**Fix.** It finds the enum by the type id of the subscribed columns. If a table outside the subscription uses it, a rename gives the subscribed columns a new enum. New labels are still added to a shared enum: that changes no row, and keeps a union of two sources valid.

**Test.** `SourceChangeTest.keepsLabelsOfOtherTablesAndCallsNoOverload`.

**Cost.** The new enum has a numbered name, and a view on the column fails the subscription until it is dropped.
