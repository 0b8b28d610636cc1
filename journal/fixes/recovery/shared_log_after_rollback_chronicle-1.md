# chronicle-1: blocks of the shared log were replayed after a rollback and a second upgrade

Found by independent test, chronicle-1. No release has this bug.

**Symptom.** A node was killed with uncommitted entries, ran release 0.3.0, was killed, and was upgraded again. It wrote the old entries over committed ones, and was not up after 90 s.

**Cause.** Release 0.3.0 empties a shared file by zeroing its first page. Since [disks-4](corrupt_shared_block_disks-4.md), this build takes a missing first block for corruption, and replays its own later blocks.

**Fix.** In a directory of format 4, the blocks are stale if the first one is invalid and its header has zeros or a generation of release 0.3.0.

**Test.** `SharedLogFaultTest.replaysNoBlockFromBeforeRollback`, seen failing without the fix. `replaysTheBlocksAfterCorruptFirstBlockBeforeFinalization` covers the other side. The tester's script passes.

**Cost.** Until `finalize-upgrade`, a first page that a disk fault has zeroed, overwritten or made unreadable can lose that file's appends after a power loss, as in 0.3.0. Peers repair them.
Both cases leave the same bytes. `losesTheBlocksAfterZeroedFirstPageBeforeFinalization` is expected to fail.
