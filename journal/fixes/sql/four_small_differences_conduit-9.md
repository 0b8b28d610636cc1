# conduit-9: four small differences from PostgreSQL

Found by independent test, conduit-9.

**Fixed.** A literal that is compared with an array of a domain was not read by that domain, so `'{1.54}'` did not equal a stored `{1.5}`. `DomainArrays` now also covers comparisons, `IN`, `coalesce`, the default of `lag`, and described parameters. `current_setting(name, NULL)` returned the value instead of NULL. The test is `domain_results.slt`; the cost is not measured.

**Role settings.** `ALTER ROLE ... IN DATABASE ... SET` and `ALTER ROLE ... SET` stored one value, so the later one won. From cluster version 5 on, `Role.DatabaseSettings` has the first form's values, which override the others and are listed in backups.
A value that 0.3.0 has stored counts as one without `IN DATABASE`. The test is `BackupFidelityTest.keepsTheSettingsOfARoleInTheDatabaseApart`.

**Padded literals.** A literal in a default or check of a `char(n)` column kept its trailing spaces when the column became `text`, because `TextNormalizer.addLiteralCasts` omitted all string types. It now casts to `bpchar`. In an `IN` list of a check, a new `varchar` value with trailing spaces then matches no item, where PostgreSQL ignores them.
The test is `StoredTextTest.keepsThePaddedTypeOfLiteralsAcrossAChangeOfType`. Both tests failed without their fixes, whose cost is not measured.
