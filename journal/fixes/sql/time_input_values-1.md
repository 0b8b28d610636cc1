# values-1, leads-18, suites-5, K11: text becomes another date, time or interval

Found by an independent tester (a model).

**Symptom.** `'2026-03-04 14'` was stored as 01:04, and `'2020-03-08'` was accepted as an interval. The offset `+5:3` had the opposite sign. Half a
microsecond was rounded away from zero, and `MSK` had today's offset in 2012.

**Cause.** The patterns made separators optional and could backtrack, so one number was divided between two fields. Abbreviations had fixed offsets.

**Fix.** No repetition backtracks, and each field needs the separator that PostgreSQL needs. An interval is read from the right, each unit at most
once, with fractions as doubles. `MSK` and `SGT`, the two accepted abbreviations whose offset depends on the date, follow their history. Three valid
spellings of suites-8 are read: `1999 08 Jan`, `2026-063` and `P00021015T103020`.

The generated comparison refuted two drafts, with further differences each time: `AD2` as a zone, `1 ago`, `P1.2M`. It also showed texts that
PostgreSQL reads by dropping a part: `9:00pm-3` loses its `pm`, and `1:30 0.25 days` its six hours. Convoy refuses these.

The first version also refused `4-Mar-2026+0200`, `10:00Z+1` and `March 4-2026`, which PostgreSQL and 1ab9eb4e read. They are read again (`calendar_limits.slt`).

**Test.** `RandomTimeInputTest` compares 20,000 usual and mistyped texts per type with PostgreSQL 15, and failed for all four types before. A usual
spelling must have the same outcome, and any other accepted text the same value.

**Cost.** Mistyped texts that were accepted now fail, also in an existing view or default. The path for ISO text is unchanged.
