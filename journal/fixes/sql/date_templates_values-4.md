# values-4, values-7, K12, K13: templates of `to_char`, `to_date` and `to_timestamp`

Found by an independent tester (a model); K12 and K13 with PostgreSQL's regression suite.

**Symptom.** `to_timestamp` dropped `PM` after `HH24`, `MS` before `US`, a lone `TZM` and `B.C.`. `to_char` printed or ignored `TM`, `B.C.`, `B`, `C` and `SP`, padded negative
intervals otherwise, and accepted templates with two signs.

**Cause.** The templates were written from examples. Key words matched in any letter case, and a later field replaced an earlier one.

**Fix.** `TemplateToken` has PostgreSQL's key words and modifiers. `TemplateReader` follows its rules for separators, fixed widths, conflicting fields and ranges.
Rare forms raise `0A000`: the ISO and Julian fields of an interval, two weekdays in one text, a sign after `PR`. `to_number` is still refused.

**Test.** `RandomTemplateTest` compares 10,000 generated calls each for formatting times, reading mistyped times and formatting numbers; one run of 40,000 each passed too. Its first
runs refuted the rewrite for repeated weekdays and `TH` without digits. It covers both cases of K13, which were already right. It accepts one more refusal: PostgreSQL reads `02-31`
without a year as March 2, and Convoy raises 22008.

**Cost.** Texts that PostgreSQL refuses now fail, such as the hour 24 or two different months. A key word in mixed case (`Yyyy`) is read as PostgreSQL reads it.
