# A default role without a membership made sessions unusable

Found as a lead of an independent test.

**Symptom.** After `ALTER ROLE app SET role = other`, where `app` is no member of `other`, the statements of new sessions of `app` failed with 42501.

**Cause.** The stored value became the session's setting without a check. PostgreSQL warns at the login, and ignores it.

**Fix.** The login checks the stored value, sends a warning, and uses the default of the database or none. The login role gains nothing that `SET ROLE NONE` would not give it.

**Test.** `AssumedRoleTest.ignoresADefaultRoleThatTheLoginRoleCannotSet`, which failed first.

**Cost.** One check of membership for each login with a default role. Not measured.
