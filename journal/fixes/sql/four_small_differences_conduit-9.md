# conduit-9: four small differences from PostgreSQL

Found by independent test, conduit-9.

**Fixed.** A literal that is compared with an array of a domain was not read by that domain, so `'{1.54}'` did not equal a stored `{1.5}`. `DomainArrays` now also covers comparisons, `IN`, `coalesce`, the default of `lag`, and described parameters. `current_setting(name, NULL)` returned the value instead of NULL. The test is `domain_results.slt`; the cost is not measured.

**Open.** No fix was tried for these:

- `ALTER ROLE ... IN DATABASE ... SET` and `ALTER ROLE ... SET` store one value, so the later one wins. A fix needs a further stored map for each role, also in backups.
- A literal in a default or check of a `char(n)` column keeps its trailing spaces when the column becomes `text`, because `TextNormalizer.addLiteralCasts` omits all string types. `known-issues/conduit-9_padded_default_after_type_change.slt` shows it.
