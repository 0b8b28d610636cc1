# operator-7: U+FEFF was removed from a first value

**Found by** an independent tester (a model). `restore`, the import of a dump, and `COPY TO` followed by `COPY FROM` lost the character.

**Cause.** `COPY FROM` skips a byte-order mark, and `COPY TO` wrote the character as it is.

**Fix.** `COPY TO` escapes or quotes it at the start of its output. The commands send a mark of their own first, which covers older backups
and dumps.

**Test.** `BackupFidelityTest.restoresALeadingByteOrderMark` and `copiesALeadingByteOrderMarkOutAndIn`.

**Cost.** A client that parses text output itself must read a backslash before that character as PostgreSQL does.

**Rejected.** Keeping the mark as data, as PostgreSQL does, would silently change the first value of files that Windows saves.
