# answers-3: `import` removed a leading space

**Found by** an independent tester (a model). Right-aligned codes lost one space.

**Cause.** A comma and a space became the delimiter if most commas had one, whatever the header had.

**Fix.** The header must have the spaces too.

**Test.** `ImportFidelityTest.keepsLeadingSpacesThatTheHeaderLacks`.

**Cost.** Under a header without spaces, a space after a comma is part of the text.
