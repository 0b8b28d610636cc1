# user-1: import changed the values of domain columns

Found by independent test, user-1.

**Symptom.** Day and month were swapped, and numbers rounded, without a message.

**Cause.** The converters were chosen by a prefix of the type's name, which for a domain is its own.

**Fix.** `TableColumn.readTables` replaces each domain by its base type, also in arrays and other domains. Types are matched by their whole name.

**Test.** `ImportedColumnTest`.

**Cost.** None.
