# access-6: imported views showed the rows that policies had hidden

Found by independent test, access-6.

**Symptom.** The importing superuser became their owner.

**Cause.** The owners were dropped without a look at row security.

**Fix.** A view of a table with row security is left out, unless its owner is the importing role, or it had the table's owner and that is not forced. For a materialized view, the tables in functions count too.

**Test.** `ImportedMeaningTest.leavesOutAViewWhoseOwnerThePoliciesBind`.

**Cost.** A dump does not say who is a superuser, so such a view of a superuser is left out too.
