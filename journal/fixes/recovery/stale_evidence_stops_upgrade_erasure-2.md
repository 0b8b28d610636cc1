# erasure-2: an upgrade stopped a cluster that had returned to 0.3.0

Found by independent test, erasure-2.

**Symptom.** A cluster returned to 0.3.0 by a file backup. The first data node of the next upgrade made all statements fail with XX001. No release had this bug.

**Cause.** Release 0.3.0 neither updates nor deletes the copy of the evidence in shared memory. The upgraded node took the mark of the discarded history from it.

**Fix.** [The copy is removed](../../decisions/recovery/evidence_in_shared_memory.md).

**Test.** The tester's script, which needs a build of 0.3.0. `RestoredClusterTest.ignoresAMarkThatAProcessOfFormat4HasNotUpdated` covers the later mark file.

**Cost.** N1 and N5 had their wider conditions again, until [a second attempt](../../decisions/recovery/commits_in_shared_memory.md).
