# dialect-6: `restore` left out views of a 0.1.0 backup

Found by an independent tester (a model).

**Symptom.** Views with `public.upper(s)` or `SELECT 1x`, which survive an upgrade in place, were left out with exit status 3.

**Cause.** A manifest of format 1 has no kinds. Its views got the kind `other`, whose text is not upgraded.

**Fix.** `BackupManifest` gives a statement that starts with `CREATE VIEW` the kind `view`.

**Test.** `FirstFormatManifestTest`.

**Cost.** None.
