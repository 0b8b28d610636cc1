# runbook-16: a restored table and its former partner return the same ids

Open, and without a test. A lead of the independent test runbook, reproduced afterwards.

**Symptom.** Two tables share a serial sequence. One is moved aside and restored with `--table`. Both then return the id 2.

**Cause.** The sequence moves with its owner, and the restore creates a new one at the backup's position. The other table stays on the moved one.

**Fix.** None was tried.
