# clients-5: a default setting blocked every login

**Found by** an independent tester (a model). After `ALTER SYSTEM SET convoy.query_memory_limit = '1.1TB'` no role could log in, also after
a restart.

**Cause.** The value was stored as `1209462790554B`, and `Units` parsed at most 12 digits. Each login parses the stored defaults.

**Fix.** `Units` parses every `long` exactly, which also unlocks a cluster that has stored such a value. An input beyond that range is
refused instead of saturated. Timeouts act as at most a century, so that no deadline overflows.

**Test.** `SettingsTest.acceptsStoredDefaults` and `acceptsEveryNormalizedValueUnchanged`, which covers all settings.

**Cost.** None.

**Rejected.** Refusing the value alone would have left locked clusters locked.
