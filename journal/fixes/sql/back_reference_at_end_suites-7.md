# suites-7, K14, K15: an empty match at the end, with a back reference

Found with PostgreSQL's regression suite and by `RandomRegexTest`.

**Symptom.** `'q' ~ '$()|^\1'` was true, and a global replacement kept an empty match at the end of the text that PostgreSQL omits.

**Cause.** The back reference was right; the first alternative matches at the end. PostgreSQL never tries that position if a candidate that ends one character earlier fails on a back
reference. For `'qq'` it does find the match.

**Fix.** `Regex.reachesEnd` applies the same rule. **Test:** `single_values.slt`, and seed 112644 of `RandomRegexTest`.
**Cost:** one more scan per failed candidate, for patterns with a back reference that can match an empty text.

K14, groups under nested lazy quantifiers, no longer shows since the engine was replaced. `single_values.slt` has such cases.
