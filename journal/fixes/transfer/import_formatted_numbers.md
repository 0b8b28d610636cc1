# `import` made a text column of accountants' numbers

**Found by** a developer (a model), with about 270 generated variants of four CSV files. No variant stored a changed value. But a new column with
`(17.25)`, `17.25-`, a typographic minus or full-width digits became `text` if at least half of its values had that form, so it sorted and compared as text.

**Cause.** Only a minority of other values among numbers was refused.

**Fix.** A column is also refused if all its other values have such a form. The message names the line, and `--text`.

**Test.** `ImportFidelityTest.refusesAnUnclearFileForANewTable`.

**Cost.** A column of codes such as `(1)` needs `--text`.
