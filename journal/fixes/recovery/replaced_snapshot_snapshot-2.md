# snapshot-2: the files of a replaced snapshot were sent unchecked

Found by a model that followed up a lead.

**Symptom.** A peer received a corrupt file if the source had saved a later snapshot during the copy. The receiver checks every part when it reads it, so by the code no wrong value could follow.

**Cause.** The source verified the file of that name in its current snapshot, not in the one that it was sending.

**Fix.** It takes the directory and the checksum from the request's reader. Verifying on the receiver was rejected: JRaft would then discard all files that it has copied.

**Test.** `FileCorruptionTest.sendsNoCorruptFileOfAReplacedSnapshot`.

**Cost.** One more private field of JRaft is read.
