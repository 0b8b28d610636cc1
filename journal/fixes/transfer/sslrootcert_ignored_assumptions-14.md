# assumptions-14: sslrootcert was ignored with sslmode=require

Found by independent test, assumptions-14.

**Symptom.** A certificate that libpq refuses was accepted.

**Cause.** pgjdbc reads the file only for `verify-ca` and `verify-full`.

**Fix.** `require` with a root certificate becomes `verify-ca`, and `sslrootcert=system` needs `verify-full`. `prefer` is unchanged, since libpq then falls back to a connection without TLS.

**Test.** `ConnectionStringTest.verifiesCertificateIfRootIsNamed`.

**Cost.** A subscription whose file does not sign the source's certificate no longer connects.
