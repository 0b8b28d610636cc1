# operator-5: an import set a live sequence back

Found by independent test, operator-5.

**Symptom.** After a repeated import of a data-only dump, new rows repeated ids.

**Cause.** The dump's `setval` ran unconditionally.

**Fix.** A sequence that the dump does not create only advances, through `SequenceAdvancer`.

**Test.** `ImportedMeaningTest.onlyAdvancesAnExistingSequence`.

**Cost.** That needs the ownership of the sequence; without it the exit status is 3.
