# access-10: a password appeared in last_error and the log

Found by independent test, access-10.

**Symptom.** With `dbname= password=secret`, the source's error quoted the password as a database name.

**Cause.** An empty value takes the next word, as in libpq.

**Fix.** A value that contains `password=` or a URI is refused before any connection. The log also cuts a URI in a refused statement, and a function's body after the word `password`.

**Test.** `ConnectionStringTest.refusesPasswordInOtherValue`, `PasswordRedactionTest.removesPasswordOfRefusedStatement`.

**Cost.** None.
