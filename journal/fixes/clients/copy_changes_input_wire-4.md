# wire-4: `COPY FROM` dropped or changed four kinds of input

Found by independent test, wire-4.

**Symptom.** A blank header line cost the first row; undefined bytes of WIN1252 became U+FFFD; escapes were read in the input encoding; `b\.` was stored as `b.`.

**Cause.** Blank lines were skipped before the header, fields were converted after their escapes, and the end marker was recognized only on a line of its own.

**Fix.** A chunk is converted to UTF-8 first, and an undefined byte raises 22P05. The marker may follow the last value, and raises 22P04 elsewhere. A blank first line is the header, unless the next row names the columns: the manual allows blank lines.

**Test.** `CopyInputTest`.

**Cost.** Not measured. No format changes.
