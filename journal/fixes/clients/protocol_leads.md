# Finished portals, `DISCARD ALL` and `DEALLOCATE ALL` differed from PostgreSQL

**Found by** independent testers (models), as leads. Each was then compared with PostgreSQL 15, message by message.

| Symptom | Cause | Now |
|---|---|---|
| A second Execute of a finished `EXECUTE` or `RETURNING` portal gave 55000 | The fix of [clients-17](second_execute_clients-17.md) went by the kind of statement | Any portal with a result set returns no rows. The tag counts the rows of that Execute, so no write is acknowledged twice. |
| `DISCARD ALL` ran in a transaction block | No check | 25001 |
| `DEALLOCATE ALL` and `DISCARD ALL` removed the unnamed statement | It shares their map | It stays |
| `CLOSE ALL` had the tag `CLOSE CURSOR` | One tag for both forms | `CLOSE CURSOR ALL` |

**Test.** `PortalStateTest`. It replaces the `RETURNING` case of `StatementOutcomeTest.refusesASecondExecuteOfAWrite`, which expected an error that PostgreSQL does not raise.

**Cost.** None. `DISCARD ALL` still runs beside other statements of one query message, which PostgreSQL refuses.
