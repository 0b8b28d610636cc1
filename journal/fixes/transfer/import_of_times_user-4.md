# user-4: import dropped parts of a `time` value

Found by independent test, user-4.

**Symptom.** An offset, a date and nanoseconds were dropped without `--round`. Parquet bytes became hexadecimal text in a text column, and the string `\x41` one byte.

**Cause.** No converter existed for `time`, nor between strings and bytes.

**Fix.** Such times are refused. Between Parquet and a column, strings and bytes convert as UTF-8.

**Test.** `ImportedColumnTest`.

**Cost.** None.
