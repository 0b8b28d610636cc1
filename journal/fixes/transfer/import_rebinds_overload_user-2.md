# user-2: after `import` left out a function, its calls used another overload

Found by independent test, user-2.

**Symptom.** Views and defaults gave other values.

**Cause.** Nothing recorded the omitted name.

**Fix.** Each definition that may call an omitted function or aggregate is left out, at any depth. So is a function that reads `ONLY` a partitioned table.

**Test.** `ImportedMeaningTest.bindsNoCallToAnotherOverload`.

**Cost.** The views, defaults and checks that call a kept overload of that name are left out too.
