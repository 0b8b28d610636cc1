# binder-11: XX000 from a WITH query inside a subquery with several forms

Found by an independent tester (a model).

**Symptom.** A grouped range subquery in an unreached `CASE` branch read a volatile `WITH` query with a failing cast. The statement failed with `XX000`, "x is not among the input columns".

**Cause.** The strict plan moves the `WITH` query into the subquery. Each form of the subquery pruned the producer to its own columns, but all kept one spool id,
and the search keeps one producer for each id.

**Fix.** `Unnester` gives the spools that a subquery defines new ids in each form.

**Test.** `protecting_conditions.slt`.

**Cost.** Such a producer is planned once for each form. This was not measured.
