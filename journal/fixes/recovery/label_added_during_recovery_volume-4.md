# volume-4: a label that was added during a recovery replaced a lost one

Found by independent test, volume-4.

**Symptom.** After an accepted loss of metadata, a client ran `ADD VALUE 'void'` while the copies were pending. A row with the lost label `late` was `void` in its recovered table.

**Cause.** The new label took the lost sort key, and the inspection and the copy compare keys with the catalog of their own time.

**Fix.** `ADD VALUE` raises 57P03 while a loss of metadata is pending. Recording the lost keys instead would need a new format, and would leave the time before the inspection open.

**Test.** `FileRestoreTest.addsNoEnumLabelUntilRecoveryEnds`. A label that was added before the command cannot commit after it, because the loss ends every epoch: `AcceptedMetadataLossTest.commitsNoSchemaChangeAcrossTheLoss`.

**Cost.** No label can be added until the copies end, which needs all shards.
