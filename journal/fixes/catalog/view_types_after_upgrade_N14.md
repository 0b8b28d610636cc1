# N14: an upgrade from 0.2.0 changed the answers of stored views

Found by an independent test of the upgrade, and recorded in [the decision on catalog types](../../decisions/catalog/catalog_types_across_an_upgrade.md).

**Symptom.** `coalesce(current_user, note)` cut `note` to 63 bytes, and a `CASE` over `relkind` gave one character. The OIDs of roles and constraints changed.

**Cause.** `name` and `"char"` were `text`, and became real types. A view's text is bound with the rules of the running build.

**Fix.** In a converted view, mixing one of these types with another string gives `text`. Such a view is recognized by its fixed OID and its search path. A backup prints the view option `names_as_text` where
the rule has an effect, and `restore` adds it to the views of a backup of formats 1 to 3.

Making every `name` a `text` in such a view was rejected: it would change the column types of all converted views of the catalogs once more, and so refuse their `CREATE OR REPLACE`. Adding casts to the text would miss `*`.

**Test.** `StoredDefinitionUpgradeTest.keepsTheTypesOfAViewOfFormat3`, `StoredTextTest.mergesNamesAsTextOnlyWithTheViewOption`, `FirstFormatManifestTest`.

**Cost.** An appended field of `ViewDescriptor`, so an affected view cannot be restored before `finalize-upgrade`. A cluster that has run 0.3.0 gets the answers of 0.2.0 back. A backup that 0.3.0 wrote has lost the distinction.

**Open.** The OID of a role still changes (`KnownUpgradeIssueTest`). The conversion is a log entry that 0.3.0 has applied, and 0.3.0 shows the new OID for the resulting catalog. The catalog does not record whether that
release has served, so restoring the old OID would break the values that were stored since. One cluster can hold both OIDs of a role in columns of plain `bigint`, and `pg_roles` can show only one.
A direct upgrade to 0.3.1 is no exception: it yields cluster version 4, at which 0.3.0 may serve. No code was tried for it. PostgreSQL's own upgrade does not keep the OIDs of constraints.
