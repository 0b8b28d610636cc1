# Replanning overflowed the stack

Found by an independent tester (a model).

**Symptom.** A full join that had been replanned for a frequent key logged a `StackOverflowError` when its estimates proved wrong again. It kept its
plan, and its answer was right.

**Cause.** The spread join has a union that reuses the column ids of a spool below it, so tracing a column to its table went in a circle. Grouping
sets, the first suspect, did not reproduce it.

**Fix.** The trace visits each column once.

**Test.** `FeedbackTest.tracesAKeyThatIsRenamedAndRenamedBack` builds such a plan. The optimizer chose one only under `convoy.cost_noise_seed` in the repeated cases.

**Cost.** None.
