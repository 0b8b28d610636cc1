# A lead: an earlier release does not refuse an upgraded data directory

Found by an independent tester (a model).

**Symptom.** The first release started on a directory that a later build had written, and failed in a loop. Three runs did no damage.

**Cause.** The directory's `identity` file still said format 1, although logs and checkpoints had new records.

**Fix.** A node raises that number to 3 before it writes anything else. Both earlier releases refuse any other number than 1.

**Test.** `NodeDirectoryTest`.

**Cost.** A directory cannot go back even if the new build has only been started on it.
