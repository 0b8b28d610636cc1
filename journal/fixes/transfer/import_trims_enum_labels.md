# `import` trimmed the labels of an enum

Found by `RandomImportTest`.

**Symptom.** A label with a leading space was refused, or became the label without it. An empty label became NULL.

**Cause.** Only the values of text and `bytea` columns kept their spaces.

**Fix.** A value that is a label is stored as it is. A `"char"` column is read like text.

**Test.** `RandomImportTest`.

**Cost.** One more catalog query.
