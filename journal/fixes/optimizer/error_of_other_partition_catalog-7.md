# catalog-7: a failed key failed the partitions of another computed key

Found by independent test, catalog-7.

**Symptom.** With `PARTITION BY region::int, code::int`, a bad code of one region failed a query of another. A regression of the fix of optimizer-12.

**Cause.** The error reached every partition that agreed in the keys that cannot fail, here none.

**Fix.** The error of each key reaches the partitions that agree in all other keys. Only a row with several failed keys follows the old rule.

**Test.** `failed_group_keys.slt`.

**Cost.** One more window for each further key that can fail. Not measured.
