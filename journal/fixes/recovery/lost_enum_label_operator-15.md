# operator-15: rows with a lost enum label took the next added one

Found by independent test, operator-15.

**Symptom.** `ADD VALUE` and an insert of that label were among the lost metadata entries. The table was not reported, reads gave 40001, and after another `ADD VALUE` the row had the new label.

**Cause.** A row stores its label's sort key. The search for damaged tables compared column types, but no values.

**Fix.** After a loss of metadata, the enum columns are read, arrays included. A key that the enum lacks makes the table damaged. A recovered table has such a column as text, with `lost label <key>` for those values. The shards' descriptors cannot show the loss, because they change only when a column is added.

**Test.** `RolledBackMetadataTest.recoversTheColumnsWithLostLabelAsText`.

**Cost.** The metadata leader reads all enum columns once, while statements get 57P03. That time was not measured.
