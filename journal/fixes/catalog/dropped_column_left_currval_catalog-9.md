# catalog-9: the drop of a column ignored the defaults that read its sequence

Found by independent test, catalog-9.

**Symptom.** `DROP COLUMN`, `DROP IDENTITY` and `DROP DOMAIN ... CASCADE` dropped a sequence although a default called `currval` or `setval` for it. Each later insert raised 42P01.

**Cause.** Only the objects of a `DROP` were compared with those calls, and the sequences of a column are dropped with it, not as such objects.

**Fix.** `DropBinder` also takes the sequences of dropped columns. Without `CASCADE` the statement raises 2BP01, and with it the defaults are removed. The altered table's own defaults are checked in its draft, so an earlier action of the statement may remove them.

**Test.** `DroppedColumnSequenceTest`.

**Cost.** Dropping such a column reads the defaults of all tables. Not measured.
