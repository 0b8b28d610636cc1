# migrations-5: a DROP without CASCADE removed a default or sequence that another transaction had attached

Found by independent test, migrations-5.

**Symptom.** Both committed, and later rows got NULL.

**Cause.** Neither `SET DEFAULT` nor `OWNED BY` locked what it named, and the commit's precondition lists neither.

**Fix.** Both now lock it in `ACCESS SHARE` mode. Under `REPEATABLE READ`, and after the wait of `DROP OWNED`, the drop also compares those users with the latest catalog. A new precondition in the log would have needed the next cluster version.

**Test.** `CascadeEffectTest.attachesNothingToAnObjectThatIsBeingDropped` and `dropsNoDefaultThatCommitsWhileDropOwnedWaits`; `SnapshotCatalogTest`.

**Cost.** `DROP` and `ALTER` of such a sequence or table wait for the open transaction.
