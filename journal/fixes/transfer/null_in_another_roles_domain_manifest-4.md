# manifest-4: a role stored NULL in another role's NOT NULL domain

Found by independent test, manifest-4.

**Symptom.** The superuser's later logical backups succeeded, but could not be restored.

**Cause.** For a table with a restore mark, which any owner can set, `COPY` skipped all constraints of a domain that has a NOT VALID check.

**Fix.** It skips them only if the role owns the domain and all domains on which it is based (see [archive-5](unvalidated_domain_check_archive-5.md)). The original case now stores no row, and its backup restores.

For a role that is no superuser, none of them may be NOT NULL either, since its own domain would have the same effect on backups.

**Test.** `SessionPrivilegeTest`.

**Cost.** Such a role's `restore --table` fails if a row violates a NOT VALID check of a shared NOT NULL domain.
