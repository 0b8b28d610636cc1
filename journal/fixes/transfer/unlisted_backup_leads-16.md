# leads-16: a backup succeeded, but was not listed

Found by independent test, leads-16.

**Symptom.** Under a prefix with a `.` segment, SeaweedFS stored a backup that `restore` did not find.

**Cause.** The server normalizes the path of a write, but not the prefix of a listing.

**Fix.** A backup fails unless the listing has it. Refusing such prefixes would have made backups unreadable on servers that take them literally.

**Test.** `RepositoryTest.failsABackupThatTheStoreDoesNotList`.

**Cost.** None.
