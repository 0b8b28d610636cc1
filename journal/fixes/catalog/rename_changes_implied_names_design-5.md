# design-5: renaming a function or type changed the meaning of views, policies and bodies

Found by independent test, design-5.

**Symptom.** A view returned another row, and a policy showed all rows.

**Cause.** A call or cast gives its name to a column or `FROM` item, and the rename replaced that name in the text.

**Fix.** Those items first get aliases, and qualified parameters their numbers: [the decision on stored texts](../../decisions/catalog/stored_texts_across_renames.md).

**Test.** `StoredTextTest.keepsTheNamesThatCallsAndCastsImply` and `keepsTheRowsOfAPolicy`; `RandomDefinitionTest`.

**Cost.** A rename parses its dependents. It raises 0A000 if the body has both a qualified parameter and a `FROM` item with the function's name.
