# wire-5: Five differences in prepared statements, parameters, settings and cursors

Found by independent test, wire-5.

**Symptom.** `EXECUTE` wrote although its result columns had changed; the parameter `now` differed from `now()`; Bind ran `set_config`; `SET` kept the spelling `007`; a cursor printed a renamed label.

**Cause.** The columns were checked against the `EXECUTE` portal; Bind began no transaction, and started every `SELECT`; the cursor kept the types of `DECLARE`.

**Fix.** `EXECUTE` checks the columns of its statement, Bind begins the transaction and leaves `set_config` to Execute, `SET` normalizes integers, and `FETCH` reads the current labels.

**Test.** `BindMessageTest`; `rare_values.slt`.

**Cost.** A `FETCH` with an enum column reads the catalog. Not measured.
