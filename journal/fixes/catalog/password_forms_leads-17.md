# An MD5 hash became the password, and a verifier could be arbitrarily costly

Ids: leads-17, K49 (the cost of a verifier). Found by independent testers (models).

**How it showed.** After `PASSWORD 'md5...'` the hash logged in, and the password did not. A role could store a verifier of 9,999,999 iterations, which cost 4.3 s per HTTP request.

**Cause.** `PasswordVerifier.parse` took anything but the SCRAM form as clear text, and accepted every iteration count of up to seven digits.

**Fix.** The MD5 form is refused with 0A000. A role that is no superuser may supply at most 100,000 iterations and 1,024 bytes of salt (22023); invalid Base64 gives 22023 too.
A superuser has no limit, so that every backup restores.

**Test.** `PasswordFormTest`. **Cost.** None. Stored verifiers stay as they are.
