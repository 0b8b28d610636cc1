# manifest-4: a role stored NULL in another role's NOT NULL domain

Found by independent test, manifest-4.

**Symptom.** The superuser's later logical backups succeeded, but could not be restored.

**Cause.** For a table with a restore mark, which any owner can set, `COPY` skipped all constraints of a domain that has a NOT VALID check.

**Fix.** It skips them only if the role owns the domain and all domains on which it is based (see [archive-5](unvalidated_domain_check_archive-5.md)). The original case now stores no row, and its backup restores.

**Open.** By reading, a role that owns all those domains can still store NULL in one that is NOT NULL, with the same effect on backups.

**Test.** `SessionPrivilegeTest`.

**Cost.** Not measured.
