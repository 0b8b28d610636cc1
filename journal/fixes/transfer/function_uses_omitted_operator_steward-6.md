# steward-6: an imported function took a built-in operator for the user's

Found by independent test, steward-6.

**Symptom.** With a user's `/` for `numeric` and `integer`, a view of a quoted function returned 3.3333333333333333 instead of 3.33. The exit status was 0.

**Cause.** `import` recorded omitted functions and casts, but no operators. Only a quoted body uses one without `OPERATOR(...)`.

**Fix.** `OmittedOperators` leaves out each quoted function that has the symbol, or a form such as `IN` for which PostgreSQL looks it up. An omitted operator makes the exit status 3, like a cast.

**Test.** `ImportedMeaningTest.omitsAFunctionThatMayUseAnOmittedOperator`. Both cases failed without the fix. The tester's script still exits with 1: it counts the NULL of a default that is now left out, with status 3.

**Cost.** The types of built-in operands are not compared, so such a dump also loses functions that use the built-in operator. Each is printed.
