# N33: a table lock wait has no default timeout

Listed as a known issue by the project itself. It is no bug.

An idle writer blocks a migration, and the migration blocks all later writers. PostgreSQL 15 does the same: `lock_timeout` and `idle_in_transaction_session_timeout` default to 0, and a lock request waits behind
earlier conflicting requests. With an open `INSERT`, an `ALTER TABLE` and a second `INSERT`, both systems still waited after 70 s, and ended with the same rows after the `COMMIT`.
Convoy ends an idle transaction after 10 minutes by default, and PostgreSQL never does.

A default limit would fail migrations that succeed in PostgreSQL. [The manual](../../../docs/locks.md) states the behavior, and its example sets `lock_timeout`.
