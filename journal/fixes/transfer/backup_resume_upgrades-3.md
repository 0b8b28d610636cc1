# upgrades-3: `backup --resume` refused a backup whose first host had restarted

**Found by** an independent tester (a model). The cluster also kept the backup's snapshot for six hours.

**Cause.** The plan was stored only after all tables were divided, and deleted before the snapshot was released over a connection that had been idle.

**Fix.** The snapshot's id is stored before it is retained. A new connection releases it, and the plan is deleted last.

**Test.** `TransferLimitTest.resumesABackupThatLostItsConnection`.

**Cost.** One more connection. A backup that fails early now leaves a file, so its second run needs `--resume`.
