# access-15b: `lastval` checked no privilege

Found by reading the code, as a lead of the independent test of privileges.

**Symptom.** After `SET ROLE`, or after an insertion into an identity column, a role read the value of a sequence on which it had no privilege.

**Cause.** `lastval` has no name to resolve, and the check was part of that resolution.

**Fix.** As in PostgreSQL, it needs `USAGE` or `SELECT` on the sequence.

**Test.** `SessionPrivilegeTest.checksThePrivilegeOfLastval`.

**Cost.** A role that calls `lastval` after an insertion into an identity column needs that grant. `RETURNING` needs none.
