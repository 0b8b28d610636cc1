# upgrades-1: a backup with grants to 400 roles on 40 tables could not be restored

**Found by** an independent tester (a model). `restore` failed with 54000, although the manifest had 0.9 MB.

**Cause.** A backup has one `GRANT` for each table and grantee, and each one logs the table's whole access control list. The sum is quadratic in the grantees.

**Fix.** `restore` merges the grants of equal privileges on one object, so the backups of earlier releases gain too. It starts a new transaction
before its estimate of the logged size reaches 24 MiB.

**Rejected.** Counting only the last version of a list against a transaction's limit. The gateway keeps every version for `ROLLBACK TO`, so that limit
also bounds its memory.

**Test.** `TransferLimitTest.restoresGrantsToManyRoles`.

**Cost.** None. A client's own transaction of that many single grants still gets 54000.
