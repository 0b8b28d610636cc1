# queue-1: successive pattern matches on one wide value raised a spurious 53200

Found by independent test, queue-1. The fix of capacity-1 caused it, and no release has it.

**Symptom.** 25 `~*` conditions on a text of 20 MiB failed on an idle node of 1 GB.

**Cause.** Each call site kept the reservation of its encoded copy until the query ended, although the copy is garbage after the call.

**Fix.** The copy is reserved only during the call. `regexp_matches`, whose rows keep the copy, keeps its reservation too.

**Test.** `LargeValueTest.releasesTheEncodedSubjectAfterASearch`.

**Cost.** A reservation for each call on a wide value; not measured.
