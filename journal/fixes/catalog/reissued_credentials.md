# `convoy credentials` replaced the authority and the password

**Found by** an independent tester (a model). By its code, reissuing a certificate after `authority.p12` and `password` were moved to a safe
place, as documented, made new ones without a message.

**Cause.** A missing file meant a new cluster.

**Fix.** If the nodes' files exist, a missing authority is an error, and a missing password leaves the verifier as it is.

**Test.** `CredentialsGeneratorTest`.

**Cost.** A new password must be written into the file `password`; deleting it no longer makes one.
