# K34: rolling restarts without a warm-up overloaded the cluster

[Seen twice](../../decisions/cluster/operation_under_load.md#open-rolling-restarts-without-warm-up): a metadata leader lost its majority, and 53 queries failed.

**Tried.** Five nodes without a warm-up shared six cores with their driver, at a load average near 190. They got 600 queries a minute and 100 writes a second. Each was restarted 5 s after the previous one was up; two kills and a pause followed.
No leader lost its majority during the restarts, and none of 2,011 queries failed. The slowness repeated: p99 was 16 s, and the mean fell to about 100 ms after the last fault.

With less CPU, a leader does step down when its only follower answers late ([K52](../recovery/time_until_writes_resume_K52.md)). A run with the warm-up on idle machines is still missing.
