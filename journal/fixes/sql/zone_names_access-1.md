# access-1: the stricter parser refused valid zone names

Found by an independent tester (a model).

**Symptom.** The fix of [values-1](time_input_values-1.md) refused `US/Eastern`, `GB` and `NZ`, and a few spellings such as `1y6mon3d`. It was found
before any release.

**Cause.** A zone had to start with three letters, to keep `AD2` and `pm3` out. The generator had no shorter name.

**Fix.** A zone may be any word of two letters or more but `AM`, `PM`, `BC` and `AD`; allowing one letter accepted `20m6` as a year and a zone. `March 4-2026` stays refused.

**Test.** `RandomTimeInputTest` draws these names and spellings.

**Cost.** None.
