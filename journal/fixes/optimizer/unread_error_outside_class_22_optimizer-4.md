# optimizer-4: an error outside class 22 failed a query for an unread row

Found by independent test, optimizer-4.

**Symptom.** A cast to a domain or to `regclass` failed in a subquery, for a row that its correlation removes.

**Cause.** Only `21000` and class 22 made a query run again with error columns.

**Fix.** Classes 0A, 23, 3F, 42 and 54 do too, except `42501`.

**Test.** `unread_error_classes.slt`.

**Cost.** A query that fails with such an error may run twice. Not measured.
