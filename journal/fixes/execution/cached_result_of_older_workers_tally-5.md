# tally-5: a cached result of older workers outlasted the upgrade

Found by independent test, tally-5.

**Symptom.** A count with a corrected function stayed 2 or 4 instead of 10, after all nodes were upgraded and the upgrade was finalized.

**Cause.** The node that was upgraded first had cached a result to which workers of 0.3.0 had contributed. An entry depends only on its plan and its rows.

**Fix.** Queries use the cache only at the build's latest cluster version. The version in each key would keep the cache on, but a stale result would then last until finalization.

**Test.** `CacheUpgradeTest`.

**Cost.** No cache from a node's upgrade until `finalize-upgrade`. On 2 TB, the cache raised the highest rate from about 9,000 to 12,000 queries a minute.
