# catalog-5: a cascade restored the policies that its statement had removed

Found by independent test, catalog-5.

**Symptom.** After `DROP OWNED ... CASCADE`, the role still read the rows of a table that had also lost a default. A regression of the fix of migrations-9.

**Cause.** The alteration was bound before the policy was removed, and stored all of its constraints.

**Fix.** Where the alteration leaves a policy unchanged, it keeps the current one, or none.

**Test.** `UnrelatedChangeTest.removesAPolicyBesideADefault`.

**Cost.** None.
