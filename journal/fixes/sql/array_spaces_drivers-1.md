# drivers-1: array input removes Unicode spaces

Found by an independent tester (a model).

**Symptom.** An element that began or ended with U+3000 lost it on input, so also between `backup` and `restore`.

**Cause.** Input skipped all Unicode spaces, and output quoted only ASCII ones.

**Fix.** Input skips only ASCII spaces. It also refuses quotes within an element, as PostgreSQL does; `{5",6"}` used to become one element.

**Test.** `ArrayInputTest` prints and reads every character below U+D800 at both ends of an element.

**Cost.** None.
