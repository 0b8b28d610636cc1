# operator-16: `import` filled the wrong column

**Found by** an independent tester (a model). The header `Margin` filled `"Margin %"` instead of `margin`.

**Cause.** The first column with the same letters and digits won.

**Fix.** An exact name goes first, then one in another letter case, then one with other symbols. A tie is refused.

**Test.** `ImportFidelityTest.prefersTheColumnWhoseNameDiffersOnlyInCase`.

**Cost.** None.
