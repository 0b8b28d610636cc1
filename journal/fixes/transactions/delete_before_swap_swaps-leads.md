# A swap that a DELETE had prepared lost a concurrent write

Found by an independent tester (a model), as a lead from the code.

**Symptom.** A transaction runs `DELETE FROM dst WHERE id NOT IN (SELECT id FROM src)`, drops `src` and renames `dst`. An insert into `src` that committed
meanwhile was lost. The same held for `DELETE ... USING src` before `TRUNCATE src`, and for keys that passed through the client.
PostgreSQL 15 loses an insert that precedes the `DROP TABLE` too, but makes a later one wait and keeps it.

**Cause.** `RowWriter` reported every write but `DELETE` to the check of [K8](table_replacement_K8.md).

**Fix.** A `DELETE` counts like any other write.

**Test.** `TableReplacementTest.failsAReplacementThatADeletePrepared`.

**Cost.** A query of one table, an unrelated `DELETE` from another and a `TRUNCATE` of the first now fail with 40001 beside a write, as they did with an `UPDATE`.
