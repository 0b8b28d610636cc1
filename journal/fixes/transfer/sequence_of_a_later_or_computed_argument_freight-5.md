# freight-5: `restore --table` omits a sequence that a later, named or computed argument names

Found by independent test, freight-5. A remainder of [steward-3](sequence_in_a_text_value_steward-3.md).

**Symptom.** The restore exits with 0, and `INSERT` raises 42P01, as in f95972d6. The default is `get_next(1, 'numbers')` or `get_next(name => 'numbers')`, or the body has `nextval(quote_ident(name))` or `nextval(name || '_seq')`.

**Cause.** `DefinitionSelector.resolvesArgumentIn` matches only a first, positional literal, and `BodyReferences.resolvesSequenceNameIn` only a parameter that is the whole argument of the sequence function.

**Open.** It was recorded after the last change of 0.3.1, and no fix was tried.

**Test.** `KnownTransferIssueTest.restoresTheSequenceThatAnArgumentNames` expects the failure.
