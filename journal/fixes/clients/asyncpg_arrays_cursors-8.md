# asyncpg 0.31 could not pass most arrays (cursors-8)

Found by an independent tester (a model). `SELECT 1 = ANY($1::int[])` raised 0A000. Before it reads an array's type, that version calls `set_config('jit', 'off', false)`,
which Convoy refused. The tests use version 0.27, which does not call it.

That call is now accepted while `jit` is off, as it is by default, so it changes nothing. Other names and values are still refused, by the binder:
a check at run time alone would ignore a call whose result is not read. A general `set_config` needs an expression that changes a session's transactional settings, and was not built.

Test: `SessionTest.acceptsOnlyTheSetConfigCallOfAsyncpg`. Cost: none. After `SET jit = on`, the call still raises 0A000.
