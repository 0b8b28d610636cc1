# optimizer-1: a reused plan replaced an expression by one of its settings

Found by independent test, optimizer-1.

**Symptom.** From its second execution, `current_date - current_setting(...)::integer` had the value of the setting alone.

**Cause.** The statement is bound twice: with placeholders to find its session inputs, and with constants to plan it. Each binding numbered its own largest expressions, and the second took the values of the first by index.

**Fix.** The second binding replaces only expressions that equal an input of the first. If a setting remains, as beside an untyped parameter, the statement has no reusable plan. Neither has one whose second binding reads another relation, since the key would lack its policies.

**Test.** `SessionInputTest.returnsTheSameValueInEachExecution`.

**Cost.** A statement that combines a custom setting with an untyped parameter is planned at each execution.
