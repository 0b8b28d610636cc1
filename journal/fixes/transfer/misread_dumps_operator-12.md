# operator-12, leads-11: dumps were misread

**Found by** an independent tester (a model). A view lost a correlation, tables of two schemas or databases were merged, and backslashes
were doubled, each with exit status 0.

**Cause.** A regular expression removed schemas from a view, also from a column reference of the same form. Only `CREATE` statements were
checked for equal names. `\connect` and every `SET` were ignored.

**Fix.** The parser finds the relations of a view. `DumpSession` follows the database and the settings, and every statement registers its
relation. A view is left out if it reads a column that became text, or a name that now means another table. A dump without its last comment
is refused.

A transient error, such as a timeout, now ends the import; it was taken for an unsupported type, default or view.

**Test.** `DumpImportTest`.

**Cost.** A view that only passes such a text column through is left out too.
