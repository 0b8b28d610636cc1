# wire-1: a subscription's copy removed a leading U+FEFF

Found by independent test, wire-1.

**Symptom.** The first value of a range lost that character.

**Cause.** The loader of `COPY` skips a byte order mark at the start of its input.

**Fix.** `KeyedTableWriter.loadRows` puts a mark of its own before the source's rows.

**Test.** `SourceChangeTest.copiesByteOrderMarkAndEmptyText`.

**Cost.** None.
