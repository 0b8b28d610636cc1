# policy-3: `DISCARD TEMP` always gave 40001 after `LIKE`

Found by independent test, policy-3.

**Symptom.** It failed if one temporary table had the serial default of another. The cleanup after the end of such a session failed too, and with it that of all other ended sessions of the node.

**Cause.** The drop of the first table removes its sequence, and the default of the second. The second drop then presented the definition from before that change.

**Fix.** `Transaction.dropTableById` takes the definition that the transaction's changes have left.

**Test.** `SessionPrivilegeTest.dropsTemporaryTablesThatShareASequence`.

**Cost.** None.
