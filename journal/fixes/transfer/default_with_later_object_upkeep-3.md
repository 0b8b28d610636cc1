# upkeep-3: `import` left out a default whose function calls `nextval`

Found by independent test, upkeep-3.

**Symptom.** The default was listed without a reason, and later inserts raised 23502.

**Cause.** Each default was tested before the sequences and tables existed. Only a direct call of `nextval` was replaced for that test.

**Fix.** A default that fails the test is set once all objects exist. If that fails too, it is listed with the error.

**Test.** `ImportedMeaningTest.keepsADefaultWhoseFunctionNeedsALaterObject`, seen to fail first.

**Cost.** One statement for each such default.
