# laggard-3: a data-only dump made an unknown sequence position certain

Found by independent test, laggard-3. Release 0.3.0 has it too.

**Symptom.** After an accepted loss of metadata, `import` of a dump with an earlier `setval` exited with 0, and `nextval` then repeated the ids of surviving rows.

**Cause.** `import` sets the later of the dump's and the current position. `last_value` shows the outdated one without an error, and any `setval` ends the uncertainty.

**Fix.** `DumpedSequences` leaves such a sequence alone, and reports the `setval` as failed, with status 3. It reads `convoy.definitions` once, since that view asks for the position of every sequence.

**Test.** `RolledBackMetadataTest.importsNoPositionIntoUncertainSequence`, which failed without the fix.

**Cost.** One read of the definitions for a dump that sets an existing sequence. Not measured.
