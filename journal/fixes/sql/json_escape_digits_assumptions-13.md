# assumptions-13: A JSON escape accepted characters that are not hexadecimal digits

Found by independent test, assumptions-13.

**Symptom.** U+0141 counted as `A`.

**Cause.** Jackson reads only the low byte of a digit.

**Fix.** `JsonText` checks the digits before it parses new text.

**Test.** `json_row_functions.slt`.

**Cost.** One more scan for backslashes; not measured. A stored `json` value with such an escape can be read, but not restored.
