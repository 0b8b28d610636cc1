# reports-9: An incomplete Unicode escape lost its backslash

Found by independent test, reports-9.

**Symptom.** `E'D:\uploads'` was stored as `D:uploads`.

**Cause.** It was read as an ordinary escaped letter.

**Fix.** A new statement raises 22025. Stored definitions keep their value, and `restore` writes the letter in place of the escape.

**Test.** `rare_values.slt`; `UnicodeEscapesTest`.

**Cost.** Not measured. No format changes.
