# reports-16: a write that abandoned its local plan called nextval twice for its rows

Found by independent test, reports-16.

**Symptom.** A first load of 20,000 rows got the ids 10,241 to 30,240, or exhausted a `smallserial`.

**Cause.** A local plan can decline after it has computed rows, and the optimizer's plan computes them again. The test for side effects did not know the sequence functions.

**Fix.** An abandoned attempt returns its values to the session, whose next calls of `nextval` get them. A statement with `setval` has no local plan. Declining all sequence calls would have taken the local plan from every upsert into a table with a `serial` column.

**Test.** `BatchOrderTest.takesEachSequenceValueOnceBeyondALocalPlan`.

**Cost.** One record for each value during an attempt. Not measured.
