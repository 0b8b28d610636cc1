# interval-4: A literal in a partial index prevented the rename of a column

Found by independent test, interval-4.

**Symptom.** Beside an index `WHERE status = 'delivered'`, renaming the column `delivered` raised 0A000, and failed a subscription.

**Cause.** The catalog searches the text of each predicate that the statement does not replace, and the statement replaced only those that read the column.

**Fix.** It replaces each predicate whose text contains the name. That alone let the rename break a predicate with `(t).delivered`, which is not rewritten,
so each replaced predicate is now bound to the new table first, and that rename raises 42P17.

**Test.** `IndexMaintenanceTest.renamesColumnWhoseNameIsALiteralOfAPredicate`, which failed first; the reproduction passes.

**Cost.** One more binding of those predicates. Not measured.
