# upkeep-leads: a dump with CRLF changed its literals, and a compressed one was read as CSV

Two leads of the independent test upkeep, reproduced afterwards.

**Symptom.** After a conversion of its line endings, a dump's literals of several lines had a carriage return in each line, with status 0. A file `.sql.gz` failed with an error about CSV.

**Cause.** The scanner passed each statement on as it was. Only the last extension selected the format.

**Fix.** If the line that ends a statement has CRLF, which `pg_dump` itself does not write, each CRLF in the statement becomes a line feed. A converter that leaves an existing CRLF unchanged has
made it indistinguishable, so such a literal loses its carriage return. A compressed dump is refused with its remedy.

**Test.** `ImportedMeaningTest.keepsTheLineBreaksOfLiterals` and `refusesACompressedDump`, both seen to fail first.

**Cost.** None.
