# steward-3: `restore --table` omitted a sequence that a text value names

Found by independent test, steward-3.

**Symptom.** The restore exited with 0, and each `INSERT` raised 42P01, for a default such as `nextval('app.numbers'::text)` or `get_next('app.numbers')`, or a function with `nextval(tenant || '_data.numbers')`.

**Cause.** Outside functions, `DefinitionSelector` found only the literal that the catalog prints for a bound sequence. In a function it took `_data` for a whole schema name.

**Fix.** Any definition uses a sequence whose qualified name is one of its literals, or whose name is the first argument of `nextval` or of a function that passes it to one (narrowed by transit-6).
A literal that is not the whole argument of a sequence function matches the end of a schema name. A name that is computed in another way is still not found.

**Test.** `SingleTableRestoreTest.createsASequenceThatATextValueNames`, seen to fail first.

**Cost.** Not measured.
