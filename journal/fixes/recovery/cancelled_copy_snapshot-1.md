# snapshot-1: a cancelled snapshot copy outlived its cancellation

Found by a model that checked a lead against the source of JRaft 1.4.1. It was shown in a unit test, not with processes.

**Cause.** A new term or a newer snapshot cancels a copy. `LocalSnapshotCopier.join` then returns at once, and JRaft lets the next copy or save use `snapshot/temp`. A thread
that was in a disk operation goes on, and rewrites the manifest of that directory, deletes it or renames it. The successor could so publish an incomplete snapshot, which costs that replica its data.

**Fix.** `JoiningSnapshotCopier` waits for the thread. A cancelled copy keeps its files for the next one, which had depended on where the interrupt arrived.

**Test.** `CancelledCopyTest`.

**Cost.** The next copy waits for the disk operation of the cancelled one.
